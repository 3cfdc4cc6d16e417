"""Steps: a node has 5 posts with attachments. It restarts while the directory blobs/own cannot be listed: strace fails
getdents64 on it with EIO, as a failing disk does. The operator runs `shardfeed backup`. --control omits the fault.

Expected (OPS5): the backup holds all 5 files, or the command fails.
Got: it exits with 0, and the backup has no file and no `backup.incomplete`. An operator who then rotates out the previous
backup loses every attachment with the disk. 3 of 3 runs. A regression: at fc745e9 the command fails, so the script passes.
Cause: Store::create_snapshot in crates/shardfeed-store/src/backup/snapshot.rs takes BlobStore::list_durable_files from the
index without calling require_complete_index.
"""

import shlex
import sys

from driver import SCRATCH, Node, make_text, report_failures, require

IS_CONTROL = "--control" in sys.argv

node = Node("node")
blob_ids = {node.publish_file(make_text(10_000).encode())[1] for _ in range(5)}
node.stop()
binary = node.binary
if not IS_CONTROL:
    options = ["-D", "-f", "-qq", "-o", "/dev/null", "-P", str(node.directory / "blobs/own")]
    command = [
        "strace",
        *options,
        "-e",
        "trace=getdents64",
        "-e",
        "inject=getdents64:error=EIO",
        binary,
    ]
    wrapper_path = SCRATCH / "wrapper.sh"
    wrapper_path.write_text(f'#!/bin/sh\nexec {shlex.join(command)} "$@"\n')
    wrapper_path.chmod(0o700)
    node.binary = str(wrapper_path)
node.start()
node.binary = binary

output_directory = SCRATCH / "backup"
result = node.run_command("backup", str(output_directory))
print(f"exit status of the backup: {result.returncode}", result.stderr.strip())
require(result.returncode == 0 or not IS_CONTROL, "the backup failed without a fault")
missing_ids = blob_ids - {path.name for path in output_directory.glob("blobs/own/*")}
report_failures(
    "files missing from a backup that exited with 0, of 5",
    len(missing_ids) if result.returncode == 0 else 0,
)
