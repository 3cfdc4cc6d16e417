"""Steps: a group has an admin, a partner and a leaver. The admin is offline. The partner recovers the account on a new
phone and revokes the old one, which is only in reach of the leaver. The leaver writes 5 messages and leaves. Then
all four devices connect to the relay. --control omits the revocation.

Expected: within 60 s the admin lists the 5 messages (DUR8, DUR3, B1).
Got: the leaver deletes them after the revoked phone's receipt, and that phone passes nothing on. No member gets
them.
Cause: by reading, finish_handover in crates/shardfeed-node/src/app/groups/handover/mod.rs completes on the receipt
of a primary that is its user's only known device, and review_handover then purges. A revoked device hands nothing
over.
"""

import sys

from driver import Node, create_group, poll_until, recover_device, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
admin, old_phone, leaver = (Node(name, relay) for name in ("admin", "old_phone", "leaver"))
group_id = create_group(admin, old_phone, leaver)
old_phone.publish("first", group_id=group_id)
wait_until(lambda: "first" in admin.get_texts() & leaver.get_texts(), "the first message arrives")
phrase, old_phone_id = old_phone.get_phrase(), old_phone.get_device_id()
for node in (admin, old_phone, leaver):
    node.stop()

new_phone = recover_device("new_phone", phrase, relay)
if "--control" not in sys.argv:
    new_phone.call("DELETE", f"/v1/devices/{old_phone_id}")
new_phone.stop()
relay.stop()

old_phone.start()
leaver.start(old_phone)
texts = {f"message {index}" for index in range(5)}
for text in texts:
    leaver.publish(text, group_id=group_id)
poll_until(lambda: leaver.count_stored_elsewhere(group_id=group_id) == 5, 20)
print("marked stored_elsewhere:", leaver.count_stored_elsewhere(group_id=group_id))
leaver.call("POST", f"/v1/groups/{group_id}/leave", {})
is_handed_over = poll_until(
    lambda: leaver.call("GET", f"/v1/groups/{group_id}")["waiting_for"] is None, 20
)
print("the leaver completed its handover:", is_handed_over)

relay.start()
admin.start(relay)
new_phone.start(relay)
poll_until(lambda: "first" in new_phone.get_texts(), 30)
old_phone.add_peer(relay)
leaver.add_peer(relay)
poll_until(lambda: texts <= admin.get_texts(), 65)
print({node.name: len(texts & node.get_texts()) for node in (admin, new_phone, old_phone, leaver)})
report_failures("messages that the admin lacks, of 5", len(texts - admin.get_texts()))
