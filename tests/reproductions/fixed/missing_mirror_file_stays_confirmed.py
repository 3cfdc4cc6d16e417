"""Steps: a mirror confirms a member's file. Another program removes the copy from blobs/replicas while the mirror runs.
A second member downloads the file, so the mirror's read fails and the author serves it. The author restarts, which
audits the mirror, and stays online for 60 s. Both go offline, and a third member downloads the file. With --control,
nothing is removed.

Expected: a member refills the mirror (MIR4), or the message loses stored_elsewhere (DUR6).

Got: the mirror stays `active` without the file, the message keeps the mark, and the third member's download fails.

Cause (by reading): `BlobStore::read_range` in crates/shardfeed-store/src/blobs/mod.rs keeps a file in its in-memory
index after the file could not be opened. `build_inventory` in crates/shardfeed-node/src/app/mirrors/audit/mod.rs
therefore reports it as present until the mirror restarts.
"""

import os
import sys

from driver import Node, create_group, poll_until, report_failures, require, set_mirror, wait_until

IS_CONTROL = "--control" in sys.argv

mirror = Node("mirror", flags=["--relay"])
author, reader, late_reader = (Node(name, mirror) for name in ("author", "reader", "late_reader"))
group_id = create_group(author, reader, late_reader)
set_mirror(author, group_id, mirror)
late_reader.stop()


def list_replicas() -> list:
    return list(mirror.directory.glob("blobs/replicas/*"))


content = b"data" + os.urandom(300_000)
_, blob_id = author.publish_file(content, group_id)
wait_until(
    lambda: list_replicas() and author.count_stored_elsewhere(group_id=group_id),
    "the mirror confirms the file",
)
if not IS_CONTROL:
    for path in list_replicas():
        path.unlink()
wait_until(lambda: "photo" in reader.get_texts(group_id=group_id), "the reader gets the message")
require(
    reader.download_file(blob_id, author) == content,
    "the reader cannot download the file while the author is up",
)
reader.stop()
author.stop()
author.start(mirror)
wait_until(author.is_synced, "the author reconnects")
poll_until(list_replicas)
is_marked = author.count_stored_elsewhere(group_id=group_id) == 1
print(f"mirror_state: {author.get_mirror_state(group_id)}, stored_elsewhere: {is_marked}")
author.stop()

late_reader.start(mirror)
wait_until(
    lambda: "photo" in late_reader.get_texts(group_id=group_id), "the third member gets the message"
)
is_missing = late_reader.download_file(blob_id, author) != content
report_failures(
    "files marked stored_elsewhere that the mirror lacks, of 1", int(is_marked and is_missing)
)
