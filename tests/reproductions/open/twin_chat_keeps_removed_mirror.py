"""Steps: two users each start a direct chat with the other while offline, with the relay as its mirror. They connect, and each
lists one chat. The first user removes that chat's mirrors. Once both list no mirror, the first goes offline, and the second
writes one message to each of the chat's two ids. With --control, only the first user creates a chat.

Expected: the removed mirror gets no further message and keeps no part of the chat (GRP2, MIR2, MIR7, GRP13).
Got: both users list no mirror, but the relay stays a member of the unlisted twin, and stores and confirms its new messages.
Cause: crates/shardfeed-node/src/app/groups/mirrors/choice.rs, set_mirrors, and groups/views.rs, get_group and list_members, use only
the given id and not list_merged_groups (by reading).
"""

import sys
import time

from driver import Node, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay, first, second = Node("relay", flags=["--relay"]), Node("first"), Node("second")


def open_chat(node: Node, partner: Node) -> str:
    body = {"user_id": partner.user_id, "mirror_ids": [relay.user_id]}
    group_id = node.call("POST", "/v1/groups/direct", body)["group_id"]
    wait_until(
        lambda: node.call("GET", f"/v1/groups/{group_id}")["can_post"], f"{node.name} can write"
    )
    node.publish(f"from {node.name}", group_id=group_id)
    return group_id


def connect_nodes() -> None:
    first.add_peer(relay)
    second.add_peer(relay)


def count_mirrored_groups() -> int:
    return sum(relay.get_group_state(group_id) == "member" for group_id in group_ids)


first_id = open_chat(first, second)
if is_control:
    connect_nodes()
    wait_until(lambda: second.get_group_state(first_id), "the invitation arrives")
group_ids = {first_id, open_chat(second, first)}
if not is_control:
    connect_nodes()
wait_until(lambda: len(first.get_texts()) == len(second.get_texts()) == 2, "both list 2 messages")
wait_until(lambda: count_mirrored_groups() == len(group_ids), "the mirror joins")

(chat,) = first.list_all("groups")
first.call("PUT", f"/v1/groups/{chat['group_id']}/mirrors", {"mirror_ids": []})
wait_until(lambda: not second.list_all("groups")[0]["mirror_ids"], "the removal arrives")
poll_until(lambda: count_mirrored_groups() == 0, 60)
print(
    "mirror_ids that the users list:",
    [group["mirror_ids"] for node in (first, second) for group in node.list_all("groups")],
)
first.stop()
for group_id in group_ids:
    second.publish("after the removal", group_id=group_id)
time.sleep(10)
print(
    "the removed mirror confirmed a later message:",
    "after the removal" in second.get_stored_elsewhere_texts(group_id=first_id),
)
report_failures(
    "parts of the chat that the removed mirror is still a member of", count_mirrored_groups()
)
