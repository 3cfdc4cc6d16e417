"""Steps: scenarios/valley-storm-400.toml with 48 devices, and uplinks in proportion. Most devices return after six hours and the
others after half an hour, while phones flap, one of two relays is down for 20 s, and three members join large groups.

Expected (B4, B8): no live entry or short backlog waits over 60 s, and a join takes at most 10 s.
Got: the short backlogs end with the long ones.
Cause: see journal/bugs/short_backlog_waits_behind_long_ones.md.
"""

import json
import os
import subprocess
from pathlib import Path

from driver import SCRATCH, report_failures, require

SETTINGS = {
    "population.members": 2000,
    "population.groups": 300,
    "online.devices": 48,
    "events.0.devices": 30,
    "events.1.devices": 15,
    "links.relay_uplink_kbit_s": 300,
}
report_path = SCRATCH / "report.json"
lab_path = Path(os.environ["SHARDFEED_BINARY"]).with_name("shardfeed-lab")
command = [lab_path, "run", "scenarios/valley-storm-400.toml", "--report", report_path]
options = [f"--set={key}={value}" for key, value in SETTINGS.items()]
subprocess.run([*command, *options], check=False)
report = json.loads(report_path.read_text())
checks = {violation["check"] for violation in report["violations"]}
require(checks <= {"P4", "unfinished"}, f"the run violated {checks}")
join_s = report["invites"]["all_announcements_p99_s"]
print(f"short backlogs: {report['rejoins'][1]['max_s']} s; joins: {join_s} s")
report_failures("late deliveries and joins", report["violation_count"] + (join_s > 10))
