"""Steps: for each of four mistyped options, `relay setup` is run on a new data directory, then `doctor`, then `run`. With
--control the options are valid.

Expected (OPS1, OPS13): `relay setup` refuses a setting with which the relay cannot start, or `doctor` reports
`invalid_config`.
Got: all four are saved with status 0, `doctor` reports only `not_running`, and `run` exits with 1. 3 of 3 runs.
Cause: set_up_relay in crates/shardfeed-cli/src/commands/relay/setup.rs and collect_findings in commands/doctor/mod.rs
validate less than run_node: neither parses log_filter, web_listen or api, or reads the TLS files.
"""

import json
import subprocess
import sys

from driver import SCRATCH, allocate_address, get_binary, poll_until, processes, report_failures

missing_path = str(SCRATCH / "missing.pem")
cases = [
    {"--log-filter": "info,shardfeed_sync=verbose"},
    {"--web-listen": "8443"},
    {"--api": "7656"},
    {"--web-listen": "127.0.0.1:0", "--tls-certificate": missing_path, "--tls-key": missing_path},
]
if "--control" in sys.argv:
    cases = [{"--log-filter": "info,shardfeed_sync=debug"}, {"--web-listen": "127.0.0.1:0"}]
failure_count = 0
for index, case in enumerate(cases):
    data_directory = SCRATCH / f"relay{index}"
    command = [get_binary("shardfeed"), "--data-dir", data_directory, "--json"]
    options = [
        word
        for pair in ({"--listen": allocate_address(), "--api": "127.0.0.1:0"} | case).items()
        for word in pair
    ]
    setup = subprocess.run(
        [*command, "relay", "setup", "--no-discovery", *options], capture_output=True, check=False
    )
    if setup.returncode != 0:
        continue
    findings = json.loads(
        subprocess.run([*command, "doctor"], capture_output=True, check=False).stdout
    )["findings"]
    codes = [finding["code"] for finding in findings]
    process = subprocess.Popen([*command, "run"], stderr=subprocess.DEVNULL)
    processes.append(process)
    poll_until(
        lambda process=process, data_directory=data_directory: (
            process.poll() is not None or (data_directory / "api.json").exists()
        ),
        30,
    )
    print(f"{list(case)[-1]}: doctor reports {codes}; exit status of run: {process.poll()}")
    failure_count += process.poll() is not None and "invalid_config" not in codes
report_failures("accepted settings with which the relay cannot start", failure_count)
