"""Steps: an offline device follows one user and blocks another. After store.keys has been updated, it unfollows and unblocks them, writes
three posts and is killed. One sector of 512 bytes in store.sqlite-wal is zeroed, in a frame from before those changes that later frames
replace. With --control store.keys is updated again before the kill.

Expected (OPS9; storage.md: the rebuild "commits the intact keys, settings, follows, blocks", and "`store.keys` supplies the damaged and
outdated ones"): the follow and the block stay removed. No current page is damaged.
Got: both are back.
Cause: salvage_values in crates/shardfeed-store/src/recovery/value_backup.rs adds every key of the copy that the pages lack, whenever the WAL
is damaged. It does not tell a lost row from one that an intact page after the copy's mark has deleted.
"""

import os
import sys
import time

from driver import Node, disable_compression, report_failures, require

disable_compression()

SECTOR_BYTES, WAL_HEADER_BYTES, FRAME_BYTES = 512, 32, 24 + 2048
KEY_COPY_DELAY_S = 15

device = Node("device")
paths = [f"/v1/{resource}/{os.urandom(32).hex()}" for resource in ("follows", "blocks")]
for path in paths:
    device.call("PUT", path, {})
device.stop()
device.start()
device.publish("first post")
time.sleep(KEY_COPY_DELAY_S)
for path in paths:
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
restored = device.list_all("follows") + device.list_all("blocks")
report_failures("removed follows and blocks that are back", len(restored))
