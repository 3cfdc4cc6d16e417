"""Steps: a group of three has a mirror. While the admin and the reader are offline, the third member writes a message and leaves, and
hands over to the mirror. One bit of that departure flips on the mirror's disk, so its next start rebuilds the store. The admin returns,
writes a message and goes offline; then the reader returns. With --control the flipped bit is in the admin's first invitation, which the members hold.

Expected (OPS9, MIR1, MIR5, B4): only the damaged departure is lost. The reader gets the leaver's intact message and the admin's new one.
Got: the mirror never syncs the group again. It takes no new message, and keeps the only copy of the leaver's, while the members show
mirror_state "active" and `doctor` finds nothing. Only the next removal in the group ends that.
Cause: App::recompute_rebuilt_groups in crates/shardfeed-node/src/app/membership/known_removals.rs marks every epoch unsafe until the lost
operation returns. Nobody has it, a mirror cannot start an epoch, and the members see no reason to.
"""

import contextlib
import sqlite3
import sys
import time

from driver import (
    Node,
    create_group,
    disable_compression,
    poll_until,
    report_figure,
    require,
    set_mirror,
    wait_until,
)

disable_compression()

MEMBERSHIP_LOG_KIND = 2

relay = Node("relay", flags=["--relay"])
admin, reader, leaver = Node("admin", relay), Node("reader", relay), Node("leaver", relay)
group_id = create_group(admin, reader, leaver)
set_mirror(admin, group_id, relay)
for node in (admin, reader, leaver):
    wait_until(
        lambda node=node: node.get_mirror_state(group_id) == "active", "the mirror is active"
    )
admin.stop()
reader.stop()
leaver.publish("from the leaver", group_id=group_id)
wait_until(
    lambda: leaver.count_stored_elsewhere(group_id=group_id) == 1, "the mirror has the message"
)
leaver.call("POST", f"/v1/groups/{group_id}/leave-and-delete")
wait_until(lambda: not leaver.get_waiting_reason(group_id), "the handover ends")
leaver.stop()
relay.stop()

store_path = relay.directory / "store.sqlite"
author, sequence = (admin, "2") if "--control" in sys.argv else (leaver, "logs.sequence")
with contextlib.closing(sqlite3.connect(f"file:{store_path}?immutable=1", uri=True)) as database:
    (payload,) = database.execute(
        f"""SELECT payload FROM entries JOIN logs ON logs.key = log JOIN authors ON authors.key = author
            WHERE kind = ? AND user_id = ? AND entries.sequence = {sequence}""",
        (MEMBERSHIP_LOG_KIND, bytes.fromhex(author.user_id)),
    ).fetchone()
with open(store_path, "r+b") as store_file:
    store_file.seek(store_path.read_bytes().index(payload) + len(payload) - 1)
    store_file.write(bytes([payload[-1] ^ 1]))
relay.start()
require((relay.directory / "damaged-1").exists(), "the relay did not rebuild its store")

admin.start(relay)
time.sleep(3)
admin.publish("from the admin", group_id=group_id)
is_confirmed = poll_until(lambda: admin.count_stored_elsewhere(group_id=group_id) == 1, 62)
print("confirmed:", is_confirmed, "mirror_state:", admin.get_mirror_state(group_id))
print("doctor:", admin.list_doctor_problems(), relay.list_doctor_problems())
admin.stop()
reader.start(relay)
expected = {"from the leaver", "from the admin"}
poll_until(lambda: reader.get_texts(group_id=group_id) == expected, 40)
missing = expected - reader.get_texts(group_id=group_id)
report_figure("messages that the reader lacks", sorted(missing), not missing)
