"""Steps: an author posts a file, and the relay confirms it. One bit of the author's copy flips on disk. The author
downloads the file, which detects the damage and fetches the block from the relay. After 60 s online and a
`storage check`, the author makes a backup. The backup is started without peers. With --control, no bit flips.

Expected: a damaged block is fetched again (FIL1), the author's device keeps all its files (FIL2), and the backup holds
them (OPS5).

Got: the copy in blobs/own stays damaged. `storage check` and `backup` succeed, and the restored node cannot read the
file. The valid block is only in blobs/cache, which is evictable and not part of a backup.

Cause (by reading): `LocalCopy::insert_block` in crates/shardfeed-node/src/app/attachments/copy.rs writes a reader's
blocks to BlobArea::Cache even if Own or Replica has the file, and `read_from_area` discards the verification error.
"""

import os
import sys

from driver import SCRATCH, Node, poll_until, report_failures, require, wait_until

IS_CONTROL = "--control" in sys.argv

relay = Node("relay", flags=["--relay"])
author = Node("author", relay)
content = b"data" + os.urandom(300_000)
_, blob_id = author.publish_file(content)
wait_until(lambda: author.count_stored_elsewhere() == 1, "the relay confirms the file")

own_path = author.directory / "blobs" / "own" / blob_id
if not IS_CONTROL:
    stored_bytes = bytearray(own_path.read_bytes())
    stored_bytes[100_000] ^= 1
    own_path.write_bytes(stored_bytes)
require(
    author.download_file(blob_id, author) == content,
    "the author cannot download the file while the relay is up",
)
print(
    "the copy in blobs/own is intact:",
    poll_until(lambda: own_path.exists() and content in own_path.read_bytes()),
)
print("exit status of storage check:", author.run_command("storage", "check").returncode)
result = author.run_command("backup", str(SCRATCH / "restored"))
require(result.returncode == 0, f"backup exited with status {result.returncode}: {result.stderr}")
author.stop()
relay.stop()

restored = Node("restored")
report_failures(
    "unreadable files in the backup, of 1",
    int(restored.download_file(blob_id, restored) != content),
)
