"""Steps: a founder has a phone and a laptop. While the laptop and one member are offline, the phone appoints an admin, who
excludes that member and writes 5 messages. Later only the laptop and the excluded member are online. The founder leaves on the
laptop, which names that member as its successor, and the member excludes the admin. Then all connect.
With --control, the founder leaves on the phone instead.

Expected: the excluded member stays excluded and gets none of the messages (GRP4, GRP10, GRP2, B3).
Got: it is back on a third member's roster, and lists all 5.
Cause: crates/shardfeed-node/src/app/groups/departure.rs, append_pending_departure (by reading). The laptop's stale cut-offs void
the phone's appointment, so the exclusion is only a suspension, and find_late_operations in
crates/shardfeed-core/src/group/suspension.rs drops a suspension whose target removed its author.
"""

import sys
import time

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
phone, excluded, admin, member = (
    Node(name, relay) for name in ("phone", "excluded", "admin", "member")
)
laptop = link_device("laptop", phone, relay)
group_id = create_group(phone, excluded, admin, member)
path = f"/v1/groups/{group_id}"
excluded.publish("hello", group_id=group_id)
wait_until(lambda: "hello" in laptop.get_texts(), "the laptop syncs")
wait_until(
    lambda: all(len(node.list_member_ids(group_id)) == 4 for node in (laptop, excluded)),
    "the roster spreads",
)
laptop.stop()
excluded.stop()

phone.call("PUT", f"{path}/admins/{admin.user_id}", {})
wait_until(lambda: admin.call("GET", path)["role"] == "admin", "the appointment arrives")
admin.call("DELETE", f"{path}/members/{excluded.user_id}")
texts = {f"members only {index}" for index in range(5)}
for text in texts:
    admin.publish(text, group_id=group_id)
wait_until(lambda: texts <= member.get_texts() & phone.get_texts(), "the messages arrive")
if is_control:
    phone.call("POST", f"{path}/leave", {})
    wait_until(
        lambda: phone.user_id not in member.list_member_ids(group_id), "the departure arrives"
    )
for node in (phone, admin, member, relay):
    node.stop()
relay.start()

laptop.start(relay)
excluded.start(relay)
if not is_control:
    laptop.call("POST", f"{path}/leave", {})
if poll_until(lambda: excluded.call("GET", path)["role"] == "admin", 20):
    excluded.call("DELETE", f"{path}/members/{admin.user_id}")
for node in (phone, admin, member):
    node.start(relay)
poll_until(lambda: texts <= excluded.get_texts(), 60)
time.sleep(5)
print(
    "the excluded user is on the third member's roster:",
    excluded.user_id in member.list_member_ids(group_id),
)
print("state of the admin who excluded it:", admin.get_group_state(group_id))
report_failures("messages that the excluded user lists, of 5", len(texts & excluded.get_texts()))
