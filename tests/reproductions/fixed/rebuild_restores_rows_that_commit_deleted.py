"""Steps: a user who follows 100 users unblocks another, uploads two files, and is killed 15 s later, when store.keys is current. One bit flips in
the first frame of the unblock's commit in store.sqlite-wal. That frame holds page 1; the pages with the block's rows are intact.
With --unfollow the user unfollows and writes two posts instead, the kill follows at once, and store.commit has its content from before the unfollow, as after
a power loss. With --control the bit flips in the next commit instead.

Expected (OPS9): the user stays unblocked, or unfollowed.
Got: the block, or the follow, is back.
Cause: 81bcf04b. DamagedDatabase::scan_pages (crates/shardfeed-store/src/recovery/source.rs) also indexes the replaced versions of the pages
that the damaged commit wrote intact. index_row unites the list flags of every version of an `authors` row, and takes a deleted value from a
replaced version unless store.commit lists it, even inside a complete range.
"""

import json
import os
import sys
import time

from driver import Node, disable_compression, report_failures, require

disable_compression()

FRAME_HEADER_BYTES, KEY_COPY_DELAY_S = 24, 15
is_unfollow = "--unfollow" in sys.argv
resource, user_id = "follows" if is_unfollow else "blocks", os.urandom(32).hex()

device = Node("device")
for _ in range(100):
    device.call("PUT", f"/v1/follows/{os.urandom(32).hex()}", {})
device.call("PUT", f"/v1/{resource}/{user_id}", {})
device.stop()
device.start()
device.publish("first post")
time.sleep(KEY_COPY_DELAY_S)
wal_path, record_path = device.directory / "store.sqlite-wal", device.directory / "store.commit"
offset, record = wal_path.stat().st_size, record_path.read_bytes() if record_path.exists() else b""
device.call("DELETE", f"/v1/{resource}/{user_id}")
if "--control" in sys.argv:
    offset = wal_path.stat().st_size
for index in range(2):
    device.publish(f"post {index}") if is_unfollow else device.upload_file(b"data" + os.urandom(9))
time.sleep(0 if is_unfollow else KEY_COPY_DELAY_S)
device.kill()

wal = bytearray(wal_path.read_bytes())
wal[offset + FRAME_HEADER_BYTES + 1000] ^= 1
wal_path.write_bytes(wal)
if is_unfollow:
    record_path.write_bytes(record)
device.start()
require((device.directory / "damaged-1").exists(), "the device did not rebuild its store")
require("first post" in device.get_texts(), "a post is lost")
report_failures(
    f"removed {resource} that are back", int(user_id in json.dumps(device.list_all(resource)))
)
