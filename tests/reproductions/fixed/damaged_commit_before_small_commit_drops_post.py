"""Steps: an offline device writes a post, changes its storage budget and is killed. One sector of 512 bytes in store.sqlite-wal is
zeroed: that with the header of the frame that ends the post's commit. The last commit, of one frame, is intact. Adding a peer or
uploading a file instead has the same result. With --control the last commit is another post.

Expected (OPS9, DUR3; storage.md excepts only "a damaged last commit"): the node rebuilds the store and keeps both, as in the control.
Got: it truncates both commits and keeps no damaged-N. The confirmed post and the setting are gone, although their rows were intact.
Cause: has_repeated_page in crates/shardfeed-store/src/wal.rs (70783c6) stops before the commit frame, so it never compares that frame's
page, and a commit of one frame has no other. SQLite can repeat the page of a commit frame only in a transaction that has spilled. Two
commits without a common page would still be missed, so the frames after an invalid one should be salvaged whenever a commit follows.
"""

import sys
import time

from driver import Node, disable_compression, report_figure

disable_compression()

SECTOR_BYTES, WAL_HEADER_BYTES, FRAME_BYTES = 512, 32, 24 + 2048
BUDGET_BYTES = 777_777_777

device = Node("device")
device.publish("first post")
time.sleep(1)
device.publish("second post")
if "--control" in sys.argv:
    device.publish("third post")
else:
    device.call("PUT", "/v1/storage", {"store_bytes_max": BUDGET_BYTES})
device.kill()

wal_path = device.directory / "store.sqlite-wal"
wal = wal_path.read_bytes()
commit_offsets = [
    offset
    for offset in range(WAL_HEADER_BYTES, len(wal), FRAME_BYTES)
    if any(wal[offset + 4 : offset + 8]) and wal[offset + 8 : offset + 16] == wal[16:24]
]
with open(wal_path, "r+b") as wal_file:
    wal_file.seek((commit_offsets[-2] + 4) // SECTOR_BYTES * SECTOR_BYTES)
    wal_file.write(bytes(SECTOR_BYTES))
device.start()
print("damaged-1 exists:", (device.directory / "damaged-1").exists())
missing = sorted({"first post", "second post"} - device.get_texts())
report_figure("confirmed posts that are lost", missing, not missing)
