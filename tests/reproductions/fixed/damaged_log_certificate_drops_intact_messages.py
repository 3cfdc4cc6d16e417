"""Steps: a member sends 20 messages to a mirrored group while the admin is offline, and then stays offline. One bit flips on the
mirror, in the row of `certificates` for the member's message log. The mirror rebuilds its store, and the admin connects.
With --control the bit flips in the header of a page of the table `timeline`, which also causes a rebuild.

Expected (OPS9, DUR3): the admin gets the 20 messages, because no entry of any log is damaged.
Got: it gets none.
Cause: Row::from_table_cell in crates/shardfeed-store/src/recovery/rows.rs drops a certificate with a wrong checksum, and only the
author's private shard has another copy.
"""

import sqlite3
import sys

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
log_ids = {member.publish(text, group_id=group_id)["log_id"] for text in texts}
wait_until(lambda: member.count_stored_elsewhere(group_id=group_id) == 20, "the mirror confirms")
member.stop()
mirror.stop()

database_path = mirror.directory / "store.sqlite"
connection = sqlite3.connect(database_path)
(certificate,) = connection.execute(
    "SELECT value FROM certificates JOIN logs ON log = key WHERE log_id = ?",
    [bytes.fromhex(log_ids.pop())],
).fetchone()
(page_bytes,) = connection.execute("PRAGMA page_size").fetchone()
(page_number,) = connection.execute(
    "SELECT rootpage FROM sqlite_schema WHERE name = 'timeline'"
).fetchone()
connection.close()
content = bytearray(database_path.read_bytes())
if "--control" in sys.argv:
    content[(page_number - 1) * page_bytes] ^= 0x40
else:
    damaged = bytearray(certificate)
    damaged[60] ^= 1
    content = content.replace(certificate, damaged)
database_path.write_bytes(content)

mirror.start()
require((mirror.directory / "damaged-1").exists(), "the store was not rebuilt")
admin.start(mirror)
poll_until(lambda: texts <= admin.get_texts(), 60)
report_failures("intact messages lost, of 20", len(texts - admin.get_texts()))
