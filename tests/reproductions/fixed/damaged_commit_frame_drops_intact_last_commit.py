"""Steps: an offline device writes five posts and is killed. One sector of 512 bytes in store.sqlite-wal is zeroed: that with the header of the
frame that ends the last commit but one. The last commit is intact. With --control the sector has the end of the commit before that one.

Expected (OPS9, DUR3; storage.md excepts only "a damaged last commit"): the node rebuilds the store and lists all posts, as in the control.
Got: it takes both commits for one interrupted commit, truncates the WAL and keeps no damaged-N. Two confirmed posts are gone for good,
although the last commit has both intact.
Cause: Wal::from_frames in crates/shardfeed-store/src/wal.rs counts only the commit frames that follow the invalid one, so it returns
InvalidLastCommit, and check_wal deletes those frames. A commit that a power loss tore can look the same, but its frames need not be destroyed.
"""

import sys
import time

from driver import Node, disable_compression, report_figure

disable_compression()

SECTOR_BYTES, WAL_HEADER_BYTES, FRAME_BYTES = 512, 32, 24 + 2048

device = Node("device")
time.sleep(1)
texts = {f"post {index}" for index in range(5)}
for text in sorted(texts):
    device.publish(text)
device.kill()

wal_path = device.directory / "store.sqlite-wal"
wal = wal_path.read_bytes()
commit_offsets = [
    offset
    for offset in range(WAL_HEADER_BYTES, len(wal), FRAME_BYTES)
    if any(wal[offset + 4 : offset + 8]) and wal[offset + 8 : offset + 16] == wal[16:24]
]
offset = commit_offsets[-3 if "--control" in sys.argv else -2] + 4
with open(wal_path, "r+b") as wal_file:
    wal_file.seek(offset // SECTOR_BYTES * SECTOR_BYTES)
    wal_file.write(bytes(SECTOR_BYTES))
device.start()
print("damaged-1 exists:", (device.directory / "damaged-1").exists())
missing = sorted(texts - device.get_texts())
report_figure("confirmed posts that are lost", missing, not missing)
