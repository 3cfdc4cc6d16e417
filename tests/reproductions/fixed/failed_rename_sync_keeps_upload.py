"""Steps: strace makes the fsync of the directory blobs/own fail with EIO, so an upload is refused after its rename.

Expected: the refused file is not on the disk.
"""

import os

from driver import SCRATCH, Node, disable_compression, poll_until, report_figure, require

disable_compression()

node = Node("node")
node.publish_file(os.urandom(1000))
node.stop()
wrapper_path = SCRATCH / "wrapper"
options = f"-D -f -qq -o /dev/null -P {node.directory}/blobs/own -e inject=fsync:error=EIO"
wrapper_path.write_text(f'#!/bin/sh\nexec strace {options} {node.binary} "$@"\n')
wrapper_path.chmod(0o700)
node.binary = str(wrapper_path)
node.start()
content = b"AAAA" + os.urandom(100_000)
status, _ = node.send_bytes("POST", "/v1/blobs", content)
require(status == 500, f"the upload got status {status}")
is_deleted = poll_until(lambda: not node.has_bytes_on_disk(content[:64]), 10)
report_figure("the refused file is deleted", is_deleted, is_deleted)
