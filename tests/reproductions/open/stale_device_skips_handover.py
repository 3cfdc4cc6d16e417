"""Steps: a user has a phone, a laptop and a tablet, and shares a group with an author. While the phone is offline, the author
writes 5 messages and leaves; laptop and tablet confirm the handover. While those two are offline, the phone invites a newcomer
and then leaves the group. All nodes connect. With --control, laptop and tablet have heard of the newcomer.

Expected: laptop and tablet hand the messages over to the newcomer before they delete them (DUR8, DUR3, GRP7).
Got: both delete them as soon as the phone's departure reaches them as a setting, and no node holds them any more.
Cause: crates/shardfeed-node/src/app/groups/handover/mod.rs, is_last_member (by reading). It distrusts a roster without other
members only on the device whose departure is pending. A device that leaves on another device's word trusts its stale roster.
"""

import sys
import time

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
phone, author, newcomer = (Node(name, relay) for name in ("phone", "author", "newcomer"))
holders = [link_device(name, phone, relay) for name in ("laptop", "tablet")]
group_id = create_group(phone, author)
path = f"/v1/groups/{group_id}"
if is_control:
    phone.call("POST", f"{path}/members", {"user_id": newcomer.user_id})
phone.publish("hello", group_id=group_id)
wait_until(
    lambda: all("hello" in node.get_texts() for node in (author, *holders)),
    "the first message arrives",
)
time.sleep(2)
phone.stop()

texts = {f"message {index}" for index in range(5)}
for text in texts:
    author.publish(text, group_id=group_id)
wait_until(
    lambda: all(texts <= node.get_texts() for node in holders),
    "laptop and tablet store the messages",
)
author.call("POST", f"{path}/leave", {})
wait_until(lambda: author.call("GET", path)["waiting_for"] is None, "the author's handover ends")
wait_until(
    lambda: all(author.user_id not in node.list_member_ids(group_id) for node in holders),
    "its departure arrives",
)
for node in (author, *holders):
    node.stop()

phone.start(relay)
newcomer.call(
    "POST", "/v1/groups/join", phone.call("POST", f"{path}/members", {"user_id": newcomer.user_id})
)
wait_until(lambda: "hello" in newcomer.get_texts(), "the newcomer joins")
phone.call("POST", f"{path}/leave", {})
wait_until(
    lambda: phone.user_id not in newcomer.list_member_ids(group_id), "the phone's departure arrives"
)
time.sleep(3)
newcomer.stop()
for node in holders:
    node.start(relay)
    wait_until(
        lambda node=node: node.get_group_state(group_id) == "left", f"the {node.name} leaves"
    )
newcomer.start(relay)
author.start(relay)
poll_until(lambda: texts <= newcomer.get_texts(), 60)
print(
    "waiting_for of author, laptop and tablet:",
    [node.call("GET", path)["waiting_for"] for node in (author, *holders)],
)

# Everyone returns, so that any copy that is only hidden would be listed again.
for node in (phone, author):
    newcomer.call("DELETE", f"{path}/members/{node.user_id}")
    node.call(
        "POST",
        "/v1/groups/join",
        newcomer.call("POST", f"{path}/members", {"user_id": node.user_id}),
    )
wait_until(
    lambda: all("hello" in node.get_texts() for node in (author, *holders)),
    "the leavers join again",
)
time.sleep(10)
report_failures("confirmed messages lost, of 5", len(texts - newcomer.get_texts()))
