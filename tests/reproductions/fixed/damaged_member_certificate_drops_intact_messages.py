"""Steps: a member sends 20 messages to a mirrored group while the admin is offline. It leaves, hands over to the mirror and
deletes its copy. One bit flips on the mirror, in the row of `records` with the certificate of the member's device for groups.
The mirror also holds that user's whole root, which has the same certificate. It rebuilds its store, and the admin connects.
With --control the bit flips in the header of a page of the table `timeline`, which also causes a rebuild.

Expected (OPS9, DUR3, DUR8): the admin gets the 20 messages, because no entry of any log is damaged.
Got: it gets none.
Cause: Exporter::export_certificate in crates/shardfeed-store/src/replica/export.rs has only read_member_certificate for a group,
and DamagedDatabase::load_topic in recovery/source.rs does not derive it from the user's root. salvage_data also copies the
groups before other users' roots.
"""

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
admin, member = Node("admin", mirror), Node("member", mirror)
group_id = create_group(admin, member)
set_mirror(admin, group_id, mirror)
wait_until(lambda: member.get_mirror_state(group_id) == "active", "the member uses the mirror")
admin.stop()
texts = {f"message {index}" for index in range(20)}
for text in texts:
    member.publish(text, group_id=group_id)
wait_until(lambda: member.count_stored_elsewhere(group_id=group_id) == 20, "the mirror confirms")
device_id = bytes.fromhex(member.get_device_id())
member.call("POST", f"/v1/groups/{group_id}/leave-and-delete", {})
time.sleep(1)
wait_until(lambda: member.get_waiting_reason(group_id) is None, "the handover ends")
mirror.stop()

database_path = mirror.directory / "store.sqlite"
connection = sqlite3.connect(database_path)
row = connection.execute("SELECT name, value FROM records WHERE name = ?", [b"d" + device_id])
record = row.fetchone()
(page_bytes,) = connection.execute("PRAGMA page_size").fetchone()
(page_number,) = connection.execute(
    "SELECT rootpage FROM sqlite_schema WHERE name = 'timeline'"
).fetchone()
connection.close()
require(record, "the mirror has no certificate of the member's device")
content = bytearray(database_path.read_bytes())
if "--control" in sys.argv:
    content[(page_number - 1) * page_bytes] ^= 0x40
else:
    content[content.index(b"".join(record)) + 60] ^= 1
database_path.write_bytes(content)

mirror.start()
require((mirror.directory / "damaged-1").exists(), "the store was not rebuilt")
admin.start(mirror)
poll_until(lambda: texts <= admin.get_texts(), 60)
report_failures("intact messages lost, of 20", len(texts - admin.get_texts()))
