"""Steps: strace records the node and the command during each of: `relay setup` on an existing relay, `peer remove` of a peer in
config.toml, `export`, `blob get`, `bundle export`, and `backup` into a new nested directory. When the command has exited
with 0, each file that it renamed or linked into its final name must have been synced, and after that the directory that got
a new file or subdirectory. With --control the commands are `blob add` and `backup` into an existing parent directory.

Expected (DUR1, OPS5; docs/api.md: "A write is durable on this device when its response arrives"): nothing is unsynced.
Got: all six leave a directory unsynced, and `export` and `blob get` also the file, so a power loss can undo them. 3 of
3 runs. No power loss was simulated.
Cause: write_private_file in crates/shardfeed-cli/src/endpoint.rs and export_bundle in commands/bundles.rs do not sync the
directory. download_file in commands/blobs.rs syncs nothing. LockedDirectory::acquire in
crates/shardfeed-store/src/directory.rs creates all missing ancestors, but syncs only the innermost.
"""

import os
import re
import subprocess
import sys
import time

from driver import SCRATCH, Node, allocate_address, processes, report_failures, require

SYSTEM_CALLS = "fsync,fdatasync,?rename,renameat,renameat2,?link,linkat,?mkdir,mkdirat"
STRACE = [
    "strace",
    "-ff",
    "-qq",
    "-y",
    "-ttt",
    "-z",
    "-e",
    f"trace={SYSTEM_CALLS}",
    "-o",
    SCRATCH / "trace",
]


def list_unsynced_paths(arguments: list) -> list[str]:
    tracer = subprocess.Popen([*STRACE, "-p", str(relay.process.pid)])
    processes.append(tracer)
    time.sleep(1)
    result = subprocess.run(
        [*STRACE, relay.binary, "--data-dir", relay.directory, *arguments],
        capture_output=True,
        text=True,
        check=False,
    )
    tracer.terminate()
    tracer.wait()
    require(result.returncode == 0, f"{arguments} failed: {result.stderr}")
    lines = []
    for path in SCRATCH.glob("trace.*"):
        lines += path.read_text().splitlines()
        path.unlink()
    synced_paths, unsynced_paths = set(), set()
    for line in sorted(lines):
        paths = re.findall(r'"([^"]*)"', line)
        if match := re.search(r"sync\(\d+<(.*)>", line):
            synced_paths.add(match[1])
            unsynced_paths.discard(match[1])
        elif paths and os.path.exists(paths[-1]):
            unsynced_paths.add(os.path.dirname(paths[-1]))
            if len(paths) == 2 and paths[0] not in synced_paths:
                unsynced_paths.add(paths[1])
    return sorted(os.path.relpath(path, SCRATCH) for path in unsynced_paths)


neighbour, output_directory = Node("neighbour", flags=["--relay"]), SCRATCH / "usb"
output_directory.mkdir()
(SCRATCH / "relay").mkdir(mode=0o700)
(SCRATCH / "relay" / "config.toml").write_text(f'peers = ["{neighbour.address}"]\n')
(SCRATCH / "input").write_bytes(os.urandom(50_000))
relay = Node("relay", flags=["--relay"])
blob_id = relay.publish_file(os.urandom(50_000))[1]
commands = {
    "relay setup": ["--public-address", allocate_address()],
    "peer remove": [neighbour.address],
    "export": [output_directory / "export.zip"],
    "blob get": [blob_id, output_directory / "photo"],
    "bundle export": [output_directory / "bundle"],
    "backup": [output_directory / "backups" / "monday"],
}
if "--control" in sys.argv:
    commands = {"blob add": [SCRATCH / "input"], "backup": [output_directory / "monday"]}
failure_count = 0
for name, arguments in commands.items():
    unsynced_paths = list_unsynced_paths([*name.split(), *arguments])
    print(f"{name}: unsynced {unsynced_paths}")
    failure_count += bool(unsynced_paths)
report_failures("commands that succeeded before their result was durable", failure_count)
