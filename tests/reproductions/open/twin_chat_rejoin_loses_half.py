"""Steps: two users each start a direct chat with the other while offline and write 3 messages. They connect, and each lists
one chat with 6 messages. The second user leaves. The first opens the chat again, which invites the second, who accepts.
The first then writes one message to each of the two ids. With --control, only the first user creates a chat.

Expected: both list the same 8 messages: either id reaches all messages (GRP13), and a newcomer reads the history (GRP7).
Got: the second user lacks the 3 earlier messages of one twin, and never gets what is written to that twin's id, although
the write succeeds and the first user's chat shows it with partner_state "member".
Cause: crates/shardfeed-node/src/app/groups/direct.rs, resume_direct_group, invites the partner to the first twin only,
whereas leave_merged_groups left all of them. publish_bytes in app/feed/publish.rs writes to the id that it is given,
also if the partner has left that twin (by reading).
"""

import sys
import time

from driver import Node, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay, first, second = Node("relay", flags=["--relay"]), Node("first"), Node("second")


def open_chat(node: Node, partner: Node) -> str:
    group_id = node.call("POST", "/v1/groups/direct", {"user_id": partner.user_id})["group_id"]
    wait_until(
        lambda: node.call("GET", f"/v1/groups/{group_id}")["can_post"], f"{node.name} can write"
    )
    return group_id


def has_invitation(node: Node) -> bool:
    return any(group["state"] == "invited" for group in node.list_all("groups"))


def connect_nodes() -> None:
    first.add_peer(relay)
    second.add_peer(relay)


first_id = open_chat(first, second)
if is_control:
    connect_nodes()
    wait_until(lambda: has_invitation(second), "the invitation arrives")
second_id = open_chat(second, first)
for index in range(3):
    first.publish(f"first {index}", group_id=first_id)
    second.publish(f"second {index}", group_id=second_id)
if not is_control:
    connect_nodes()
wait_until(lambda: len(first.get_texts()) == len(second.get_texts()) == 6, "both list 6 messages")

second.call("POST", f"/v1/groups/{second_id}/leave", {})
wait_until(lambda: first.list_all("groups")[0]["partner_state"] == "left", "the departure arrives")
time.sleep(5)  # The handover ends.
open_chat(first, second)
wait_until(lambda: has_invitation(second), "the new invitation arrives")
open_chat(second, first)
first.publish("to the first id", group_id=first_id)
first.publish("to the second id", group_id=second_id)

texts = first.get_texts(group_id=first_id)
poll_until(lambda: texts <= second.get_texts(group_id=first_id), 60)
missing_texts = texts - second.get_texts(group_id=first_id)
print(
    "partner_state of the first user's chats:",
    [group["partner_state"] for group in first.list_all("groups")],
)
print("missing on the second user:", sorted(missing_texts))
report_failures(f"messages that the second user lacks, of {len(texts)}", len(missing_texts))
