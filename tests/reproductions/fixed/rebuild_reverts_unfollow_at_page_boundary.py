"""A rebuild still undoes a recent unfollow or unblock whose row was the first or last of its page.

Steps: as in rebuild_reverts_recent_unfollow.py, but the user follows 60 users and unfollows every second one. The zeroed sector is in
a frame that later frames replace. With --control store.keys is updated again before the kill.
Expected (OPS9): the follows stay removed. No current page is damaged.
Got: some are back.
Cause: find_complete_range (crates/shardfeed-store/src/recovery/source.rs, c66adac5) spans only the first to the last remaining key of a
leaf. A deleted key between two leaves is in no range, so salvage_values takes it from store.keys.
"""

import os
import sys
import time

from driver import Node, disable_compression, report_failures, require

disable_compression()

SECTOR_BYTES, WAL_HEADER_BYTES, FRAME_BYTES = 512, 32, 24 + 2048
KEY_COPY_DELAY_S = 15

device = Node("device")
paths = [f"/v1/follows/{os.urandom(32).hex()}" for _ in range(60)]
for path in paths:
    device.call("PUT", path, {})
device.stop()
device.start()
device.publish("first post")
time.sleep(KEY_COPY_DELAY_S)
for path in paths[::2]:
    device.call("DELETE", path)
for index in range(3):
    device.publish(f"post {index}")
if "--control" in sys.argv:
    time.sleep(KEY_COPY_DELAY_S)
device.kill()

wal_path = device.directory / "store.sqlite-wal"
wal = wal_path.read_bytes()
pages = [wal[offset : offset + 4] for offset in range(WAL_HEADER_BYTES, len(wal), FRAME_BYTES)]
index = next(i for i in range(1, len(pages)) if set(pages[i - 1 : i + 1]) <= set(pages[i + 1 :]))
with open(wal_path, "r+b") as wal_file:
    wal_file.seek((WAL_HEADER_BYTES + index * FRAME_BYTES + 8) // SECTOR_BYTES * SECTOR_BYTES)
    wal_file.write(bytes(SECTOR_BYTES))
device.start()
require((device.directory / "damaged-1").exists(), "the device did not rebuild its store")
require(len(device.get_texts()) == 4, "the sector had a current page")
followed_paths = {f"/v1/follows/{follow['user_id']}" for follow in device.list_all("follows")}
require(followed_paths >= set(paths[1::2]), "a follow is lost")
report_failures("removed follows that are back", len(followed_paths & set(paths[::2])))
