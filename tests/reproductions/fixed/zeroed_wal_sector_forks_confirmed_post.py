"""Steps: a device publishes a post, which its relay stores. The device is killed before the receipt arrives, so that the post
is the last commit in its WAL. The 4 KiB sector with the header of that commit's last frame then reads as zeros. The device
starts offline, publishes another post and connects. With --control one bit flips in that frame's page instead.

Expected (B1, OPS9; docs/storage.md: the node drops a damaged last commit "and writes to new logs, as after a restore"): the
relay shows both posts and no fork.
Got: the device writes the same sequence again. The log is flagged as forked, and the relay hides both posts.
Cause: Wal::from_frames in crates/shardfeed-store/src/wal.rs counts only lost frames that still have a commit size and a salt.
Valid frames that no commit frame follows leave the state Intact, so check_wal does not call change_file_identity.
"""

import struct
import sys
import time

from driver import (
    Node,
    ShapedProxy,
    disable_compression,
    poll_until,
    report_figure,
    require,
    wait_until,
)

disable_compression()

relay = Node("relay", flags=["--relay"])
device = Node("device", ShapedProxy(relay, 10_000, 0.02))
device.publish("first")
wait_until(lambda: device.count_stored_elsewhere() == 1, "the relay stores the first post")
time.sleep(3)
device.publish("second post")
time.sleep(0.005)
device.kill()
wait_until(lambda: "second post" in relay.get_texts(), "the relay stores the post", 5)
relay.stop()

wal_path = device.directory / "store.sqlite-wal"
content = bytearray(wal_path.read_bytes())
frame_bytes = 24 + struct.unpack_from(">I", content, 8)[0]
commit_offsets = [
    offset
    for offset in range(32, len(content), frame_bytes)
    if content[offset + 8 : offset + 16] == content[16:24] and any(content[offset + 4 : offset + 8])
]
require(content.index(b"second post") > commit_offsets[-2] + frame_bytes, "another commit follows")
if "--control" in sys.argv:
    content[commit_offsets[-1] + 100] ^= 1
else:
    start = (commit_offsets[-1] + 4) // 4096 * 4096
    content[start : start + 4096] = bytes(len(content[start : start + 4096]))
wal_path.write_bytes(content)

device.start()
device.publish("after the start")
relay.start()
device.add_peer(relay)
is_shown = poll_until(lambda: {"second post", "after the start"} <= relay.get_texts(), 20)
print("the relay shows", relay.get_texts(), "and has forks:", len(relay.list_all("forks")))
report_figure("both posts are shown", is_shown, is_shown)
