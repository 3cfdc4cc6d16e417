"""Steps: an offline admin excludes a member, which starts an epoch, and writes a message. store.keys is updated, and the admin writes three
posts. The process is killed, and one sector of 512 bytes in the middle of store.sqlite-wal is zeroed: that with the header of the
last frame that has the group's record. The next start rebuilds the store, and the relay and the other member return.
With --control the zeroed sector is in the same frame, and has the record itself.

Expected (OPS9, DUR3; storage.md: "`store.keys` supplies the damaged ones"): the admin and the member read the message.
Got: nobody can ever read it. Its ciphertext is intact and store.keys had the epoch's secret, but the rebuild takes the group's record
from before the exclusion, and then overwrites store.keys. Any setting reverts likewise, such as store_bytes_max.
Cause: Wal::from_frames drops a frame without its salts, so PageReader reads an earlier version of that page, whose rows have valid
checksums. salvage_values in crates/shardfeed-store/src/recovery/value_backup.rs prefers those rows to the newer ones in the copy.
"""

import os
import sys
import time

from driver import Node, create_group, disable_compression, poll_until, report_figure, require

disable_compression()

SECTOR_BYTES, WAL_HEADER_BYTES, FRAME_BYTES = 512, 32, 24 + 2048

relay = Node("relay", flags=["--relay"])
admin, member, excluded = Node("admin", relay), Node("member", relay), Node("excluded", relay)
# With these, the keys and settings take several pages.
for _ in range(12):
    create_group(admin)
for _ in range(40):
    admin.call("PUT", f"/v1/follows/{os.urandom(32).hex()}", {})
group_id = create_group(admin, member, excluded)
admin.publish("first", group_id=group_id)
admin.publish("first post")
time.sleep(2)
for node in (relay, excluded, admin):
    node.stop()
admin.start(relay)
admin.call("DELETE", f"/v1/groups/{group_id}/members/{excluded.user_id}")
admin.publish("second", group_id=group_id)
time.sleep(15)
for index in range(3):
    admin.publish(f"post {index}")
admin.kill()

wal_path = admin.directory / "store.sqlite-wal"
record_offset = wal_path.read_bytes().rindex(b"groups/v1" + bytes.fromhex(group_id))
frame_offset = record_offset - (record_offset - WAL_HEADER_BYTES) % FRAME_BYTES
offset = record_offset + 100 if "--control" in sys.argv else frame_offset + 12
with open(wal_path, "r+b") as wal_file:
    wal_file.seek(offset // SECTOR_BYTES * SECTOR_BYTES)
    wal_file.write(bytes(SECTOR_BYTES))
admin.start(relay)
require((admin.directory / "damaged-1").exists(), "the admin did not rebuild its store")
logs = admin.list_all("logs", group_id=group_id)
require(
    any(log["kind"] == "group" and log["length"] == 2 for log in logs), "the message is damaged"
)
relay.start()


def list_readers() -> list[str]:
    return [node.name for node in (admin, member) if "second" in node.get_texts(group_id=group_id)]


is_read = poll_until(lambda: len(list_readers()) == 2, 65)
print("waiting_for:", admin.call("GET", f"/v1/groups/{group_id}")["waiting_for"])
report_figure("devices that read the message", list_readers(), is_read)
