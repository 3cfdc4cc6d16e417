"""Steps: a mirror confirms a photo and is stopped at once. The root page of its table key_values is overwritten, so its next start
rebuilds the store. Meanwhile the author has deleted the message. All stay connected for 60 s, and the mirror restarts once. With
--control that of the derived table timeline is overwritten instead.

Expected (FIL3, STO5, OPS9): the mirror deletes the file, which no entry names.
Got: the sealed copy stays in blobs/replicas.
Cause: by reading, store.keys lacks the references of the last seconds, and a mirror cannot derive them from the sealed entries.
check_next_references in crates/shardfeed-node/src/app/attachments/damage.rs goes from references to files, and no check deletes a
kept file without a reference.
"""

import contextlib
import os
import sqlite3
import sys
import time

from driver import (
    Node,
    create_group,
    disable_compression,
    poll_until,
    report_failures,
    require,
    set_mirror,
    wait_until,
)

disable_compression()

mirror = Node("mirror", flags=["--relay"])
author, member = Node("author", mirror), Node("member", mirror)
group_id = create_group(author, member)
set_mirror(author, group_id, mirror)
time.sleep(15)
entry_id, _ = author.publish_file(b"data" + os.urandom(100_000), group_id)
wait_until(
    lambda: author.count_stored_elsewhere(group_id=group_id) == 1, "the mirror confirms the photo"
)
require(any(mirror.directory.glob("blobs/replicas/*")), "the mirror lacks the file")
mirror.stop()
author.call("DELETE", f"/v1/entries/{entry_id}")
store_path = mirror.directory / "store.sqlite"
with contextlib.closing(sqlite3.connect(f"file:{store_path}?immutable=1", uri=True)) as database:
    (page_size,) = database.execute("PRAGMA page_size").fetchone()
    table_name = "timeline" if "--control" in sys.argv else "key_values"
    (page_number,) = database.execute(
        "SELECT rootpage FROM sqlite_schema WHERE name = ?", (table_name,)
    ).fetchone()
with open(store_path, "r+b") as store_file:
    store_file.seek((page_number - 1) * page_size)
    store_file.write(b"\xee" * page_size)
mirror.start()
require((mirror.directory / "damaged-1").exists(), "the mirror did not rebuild its store")
time.sleep(20)
mirror.stop()
mirror.start()
poll_until(lambda: not any(mirror.directory.glob("blobs/replicas/*")), 45)
report_failures(
    "files of deleted messages on the mirror", len(list(mirror.directory.glob("blobs/replicas/*")))
)
