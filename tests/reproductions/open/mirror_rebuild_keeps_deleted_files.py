"""Steps: a mirror keeps a group's attachment. While the mirror is stopped, one byte of an unrelated public entry in its
store is corrupted, and the author deletes the message. The mirror starts, rebuilds its store and gets the deletion.
With --control no byte is corrupted.

Expected (FIL3, OPS9): the mirror deletes its copy of the file within 60 s.
Got: the file stays in blobs/replicas, and is charged to no group.
Cause: a rebuild drops the namespace "volatile/files/references" (crates/shardfeed-node/src/app/attachments/reference.rs).
A mirror cannot derive those references again, because it cannot read the messages (run_scan_slice, by reading).
"""

import os
import sys

from driver import Node, create_group, poll_until, report_failures, set_mirror, wait_until

mirror = Node("mirror", flags=["--relay"])
author, member = Node("author", mirror), Node("member", mirror)
group_id = create_group(author, member)
set_mirror(author, group_id, mirror)


def count_kept_files() -> int:
    return len(list(mirror.directory.glob("blobs/replicas/*")))


author.publish("corrupted")
entry_id, _ = author.publish_file(os.urandom(50_000), group_id)
wait_until(
    lambda: count_kept_files() and author.count_stored_elsewhere(group_id=group_id),
    "the mirror keeps the file",
)
wait_until(author.count_stored_elsewhere, "the relay stores the public entry")
mirror.stop()
if "--control" not in sys.argv:
    store_path = mirror.directory / "store.sqlite"
    with open(store_path, "r+b") as store_file:
        store_file.seek(store_path.read_bytes().index(b'"corrupted"') + 1)
        store_file.write(b"C")
author.call("DELETE", f"/v1/entries/{entry_id}")
mirror.start()
poll_until(lambda: count_kept_files() == 0, 60)
report_failures("files of deleted messages on the mirror", count_kept_files())
