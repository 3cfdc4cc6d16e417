"""Steps: one bit flips in each new membership entry on a mirror, among them an exclusion. The admin stays offline. The excluded
user and a member that never got the exclusion connect, and that member writes.

Expected (OPS9, MIR1, B3): the mirror stores the message, and the excluded user does not get it.
Got: the mirror synced nothing of the group until a member that held the exclusion connected.
"""

import contextlib
import sqlite3
import time

from driver import Node, create_group, poll_until, report_failures, require, wait_until
from mirror_damage import activate_mirror, read_membership_payloads

relay = Node("relay", flags=["--relay"])
admin, reader, excluded = (Node(name, relay) for name in ("admin", "reader", "excluded"))
group_id = create_group(admin, reader, excluded)
activate_mirror(relay, group_id, admin, reader)
for node in (reader, excluded, relay):
    node.stop()
intact_payloads = read_membership_payloads(relay)
relay.start()
admin.call("DELETE", f"/v1/groups/{group_id}/members/{excluded.user_id}")
admin.publish("from the admin", group_id=group_id)
wait_until(
    lambda: admin.count_stored_elsewhere(group_id=group_id) == 1, "the mirror has the exclusion"
)
admin.stop()
relay.stop()
payloads = read_membership_payloads(relay) - intact_payloads
with contextlib.closing(sqlite3.connect(relay.directory / "store.sqlite")) as database, database:
    for payload in payloads:
        damaged_payload = payload[:-1] + bytes([payload[-1] ^ 1])
        database.execute(
            "UPDATE entries SET payload = ? WHERE payload = ?", (damaged_payload, payload)
        )
relay.start()
require((relay.directory / "damaged-1").exists(), "the relay did not rebuild its store")
reader.start(relay)
poll_until(lambda: "from the admin" in reader.get_texts(), 20)
reader.publish("from the reader", group_id=group_id)
is_stored = poll_until(
    lambda: "from the reader" in reader.get_stored_elsewhere_texts(group_id=group_id), 40
)
reader.stop()
excluded.start(relay)
time.sleep(10)
require(not excluded.get_texts(group_id=group_id), "the excluded user got a message")
report_failures("messages that the mirror does not store", int(not is_stored))
