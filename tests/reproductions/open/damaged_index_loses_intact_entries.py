"""Steps: a device that has no peer writes 30 posts and 30 group messages. In store.sqlite, the root page of one index is
overwritten with zeros. An index is redundant: every row of every table stays intact. The device starts and rebuilds its
store. This is repeated for every index. With --control only one byte of an entry in another log is corrupted.

Expected (OPS9, DUR3): all 60 entries are salvaged. docs/storage.md gives up only an entry that "follows a damaged entry
of its log, or was written before the device was linked".
Got: with logs_by_id, entries_by_log or the index of topics.topic damaged, all 60 are lost; with that of authors.user_id,
the 30 posts. The log says that "the rest will be fetched from peers".
Cause: Store::salvage_topic in crates/shardfeed-store/src/recovery/salvage.rs reads the damaged database through the
ordinary export queries, which use its indexes, and discards their errors (by reading).
"""

import contextlib
import shutil
import sqlite3
import sys

from driver import SCRATCH, Node, create_group, report_failures

device = Node("device")
group_id = create_group(device)
texts = set()
for index in range(30):
    device.publish(f"post {index}")
    device.publish(f"message {index}", group_id=group_id)
    texts |= {f"post {index}", f"message {index}"}
device.publish("corrupted", purpose="other")
device.stop()

original_directory = shutil.copytree(device.directory, SCRATCH / "original")
content = (original_directory / "store.sqlite").read_bytes()
with contextlib.closing(
    sqlite3.connect(f"file:{original_directory}/store.sqlite?immutable=1", uri=True)
) as database:
    (page_bytes,) = database.execute("PRAGMA page_size").fetchone()
    indexes = database.execute(
        "SELECT name, rootpage FROM sqlite_master WHERE type = 'index'"
    ).fetchall()
faults = [
    (name, (page_number - 1) * page_bytes, bytes(page_bytes)) for name, page_number in indexes
]
if "--control" in sys.argv:
    faults = [("an entry of another log", content.index(b'"corrupted"') + 1, b"C")]

failure_count = 0
for name, offset, replacement in faults:
    shutil.rmtree(device.directory)
    shutil.copytree(original_directory, device.directory)
    with open(device.directory / "store.sqlite", "r+b") as store_file:
        store_file.seek(offset)
        store_file.write(replacement)
    device.start()
    lost_count = len(texts - device.get_texts() - device.get_texts(group_id=group_id))
    print(
        f"{name}: rebuilt: {any(device.directory.glob('damaged-*'))}; lost entries: {lost_count} of {len(texts)}"
    )
    failure_count += lost_count > 0
    device.kill()
report_failures(f"faults after which intact entries were lost, of {len(faults)}", failure_count)
