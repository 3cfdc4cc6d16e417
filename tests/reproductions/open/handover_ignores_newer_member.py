"""Steps: a user's laptop stores 5 messages of the founder and goes offline. The founder invites a newcomer by code and then stays
offline. The newcomer joins through the user's phone, on which the user then leaves. The laptop returns and stays connected to
the newcomer. With --control, the founder invites the newcomer before the laptop goes offline.

Expected: within 60 s the laptop hands the messages over to the newcomer, who joined before the departure (DUR8, GRP14, GRP7).
Got: the laptop waits for `delivery` and the newcomer gets nothing. The messages are hidden, not deleted.
Cause: crates/shardfeed-node/src/app/groups/handover/sender.rs, Sender::poll_message, cancels for a receiver that the laptop's
stale roster lacks, and members send no operations to a device whose user has left (by reading).
"""

import sys

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
founder, phone, newcomer = (Node(name, relay) for name in ("founder", "phone", "newcomer"))
laptop = link_device("laptop", phone, relay)
group_id = create_group(founder, phone)
path = f"/v1/groups/{group_id}"
wait_until(lambda: laptop.get_group_state(group_id) == "member", "the laptop joins")
phone.stop()
if is_control:
    founder.call("POST", f"{path}/members", {"user_id": newcomer.user_id})
texts = {f"message {index}" for index in range(5)}
for text in texts:
    founder.publish(text, group_id=group_id)
wait_until(
    lambda: texts <= founder.get_stored_elsewhere_texts(group_id=group_id),
    "the laptop stores the messages",
)
laptop.stop()
invitation = founder.call("POST", f"{path}/members", {"user_id": newcomer.user_id})
founder.stop()
relay.stop()
relay.start()  # The relay forgets the updates that it holds in memory.

phone.start(relay)
newcomer.call("POST", "/v1/groups/join", invitation)
wait_until(lambda: newcomer.get_group_state(group_id) == "member", "the newcomer joins")
phone.call("POST", f"{path}/leave", {})
wait_until(lambda: phone.user_id not in newcomer.list_member_ids(group_id), "the departure arrives")
laptop.start(relay)
poll_until(lambda: texts <= newcomer.get_texts(), 90)
view = laptop.call("GET", path)
print(f"laptop: state {view['state']}, waiting_for {view['waiting_for']}")
report_failures(
    "confirmed messages not handed over after 90 s, of 5", len(texts - newcomer.get_texts())
)
