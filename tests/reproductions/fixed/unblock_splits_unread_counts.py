"""Steps: a user with two devices blocks a group member who has three unread messages, marks the chat as read on the
phone, and unblocks the member. With --control the user does not block.

Expected: DEV9 and the API's "on all of the user's devices". Both devices have the same unread_count.
Got: the phone has 0 and the laptop 3. It stays so until the laptop marks the chat itself.
Cause: crates/shardfeed-node/src/app/feed/unread.rs, mark_messages. The device's own read position covers the blocked
author's messages, but the shared marks omit them, because Store::find_sequence_through returns 0 for a blocked author.
"""

import sys

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
phone, blocked, other = (Node(name, relay) for name in ("phone", "blocked", "other"))
laptop = link_device("laptop", phone, relay)
group_id = create_group(phone, blocked, other)
wait_until(lambda: laptop.get_group_state(group_id) == "member", "the laptop joins")


def list_unread_counts() -> list[int]:
    return [node.call("GET", f"/v1/chats/{group_id}")["unread_count"] for node in (phone, laptop)]


for author in (blocked, blocked, blocked, other):
    author.publish("tea", group_id=group_id)
wait_until(lambda: list_unread_counts() == [4, 4], "the messages arrive")
is_control = "--control" in sys.argv
if not is_control:
    phone.call("PUT", f"/v1/blocks/{blocked.user_id}", {})
    wait_until(lambda: list_unread_counts() == [1, 1], "both devices block")
phone.call("DELETE", f"/v1/unread/{group_id}")
wait_until(lambda: list_unread_counts() == [0, 0], "both devices mark the chat")
if not is_control:
    phone.call("DELETE", f"/v1/blocks/{blocked.user_id}")
    wait_until(lambda: not laptop.list_all("blocks"), "the laptop unblocks")
is_equal = poll_until(lambda: len(set(list_unread_counts())) == 1, 15)
print(f"unread counts of phone and laptop: {list_unread_counts()}")
report_failures("chats whose counts differ", int(not is_equal))
