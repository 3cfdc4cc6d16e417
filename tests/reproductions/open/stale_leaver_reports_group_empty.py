"""Steps: a user with a phone and a laptop shares a group with an author. While the phone is offline, the author writes 5 messages
that the laptop stores. While those two are offline, the author leaves, and the phone invites a newcomer and then leaves.
Laptop and author connect, and then all nodes do. With --control, laptop and author have heard of the newcomer.

Expected: the newcomer, who is a member throughout, gets the messages before they are deleted (DUR8, DUR3, GRP7).
Got: the laptop tells the author that no member remains, both delete the messages, and no node holds them any more.
Cause: crates/shardfeed-node/src/app/groups/handover/receiver.rs, answer_handover (by reading). A device in the state Left
answers GroupEmpty from a roster that lacks its own user's departure, and so may lack that user's last additions.
"""

import sys
import time

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
phone, author, newcomer = (Node(name, relay) for name in ("phone", "author", "newcomer"))
laptop = link_device("laptop", phone, relay)
group_id = create_group(phone)
path = f"/v1/groups/{group_id}"


def invite_user(admin: Node, invitee: Node) -> None:
    invitee.call(
        "POST",
        "/v1/groups/join",
        admin.call("POST", f"{path}/members", {"user_id": invitee.user_id}),
    )
    wait_until(lambda: "hello" in invitee.get_texts(), f"{invitee.name} joins")


if "--control" in sys.argv:
    phone.call("POST", f"{path}/members", {"user_id": newcomer.user_id})
phone.publish("hello", group_id=group_id)
invite_user(phone, author)
wait_until(
    lambda: "hello" in laptop.get_texts() and author.user_id in laptop.list_member_ids(group_id),
    "the laptop syncs",
)
phone.stop()

texts = {f"message {index}" for index in range(5)}
for text in texts:
    author.publish(text, group_id=group_id)
wait_until(
    lambda: texts <= author.get_stored_elsewhere_texts(group_id=group_id),
    "the laptop stores the messages",
)
laptop.stop()
author.call("POST", f"{path}/leave", {})
author.stop()
relay.stop()
relay.start()  # The relay forgets the updates that it holds in memory.

phone.start(relay)
invite_user(phone, newcomer)
phone.call("PUT", f"{path}/admins/{newcomer.user_id}", {})
phone.call("POST", f"{path}/leave", {})
wait_until(
    lambda: phone.user_id not in newcomer.list_member_ids(group_id), "the phone's departure arrives"
)
time.sleep(4)
newcomer.stop()
phone.stop()

laptop.start(relay)
wait_until(lambda: laptop.get_group_state(group_id) == "left", "the laptop leaves")
author.start(relay)
time.sleep(10)
print(
    "waiting_for of laptop and author before any member is online:",
    [node.call("GET", path)["waiting_for"] for node in (laptop, author)],
)
newcomer.start(relay)
phone.start(relay)
poll_until(lambda: texts <= newcomer.get_texts(), 60)

# Everyone returns, so that any copy that is only hidden would be listed again.
wait_until(
    lambda: newcomer.list_member_ids(group_id) == {newcomer.user_id},
    "the author's departure arrives",
)
for node in (phone, author):
    invite_user(newcomer, node)
time.sleep(10)
report_failures("confirmed messages lost, of 5", len(texts - newcomer.get_texts()))
