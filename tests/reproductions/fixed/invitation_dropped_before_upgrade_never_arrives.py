"""Steps: under release 0.3.0, a user blocks another, who starts a direct chat, and removes the block. All nodes are upgraded. The
sender opens the chat again and writes 3 messages. The recipient starts a chat of its own with the sender. All stay online. With
--control the block is removed after the upgrade.

Expected (B4, GRP13): the recipient gets the invitation, and the 3 messages, which were written under 0.4.0.
Got: it never does, although its own message arrives in what the sender lists as one conversation.
Cause: by reading, the fix of unblock_loses_direct_chat reviews the inbox only when a block is removed. No first start after a migration
does so, and resume_direct_group in crates/shardfeed-node/src/app/chat/direct.rs does not send an unanswered invitation again.
Needs SHARDFEED_BINARY_0_3_0.
"""

import os
import sys
import time

from driver import Node, get_binary, poll_until, report_failures, wait_until

earlier_binary = os.environ["SHARDFEED_BINARY_0_3_0"]
relay = Node("relay", flags=["--relay"], binary=earlier_binary)
sender, recipient = (Node(name, relay, binary=earlier_binary) for name in ("sender", "recipient"))
wait_until(lambda: sender.is_synced() and recipient.is_synced(), "both sync with the relay")
block_path = f"/v1/blocks/{sender.user_id}"
recipient.call("PUT", block_path, {})
sender.call("POST", "/v1/groups/direct", {"user_id": recipient.user_id})
time.sleep(8)  # The envelope reaches the recipient's inbox.
if "--control" not in sys.argv:
    recipient.call("DELETE", block_path)
for node in (sender, recipient, relay):
    node.stop()
    node.binary = get_binary("shardfeed")
relay.start()
for node in (sender, recipient):
    node.start(relay)
if "--control" in sys.argv:
    recipient.call("DELETE", block_path)

group_id = sender.call("POST", "/v1/groups/direct", {"user_id": recipient.user_id})["group_id"]
texts = {f"after the upgrade {index}" for index in range(3)}
for text in texts:
    sender.publish(text, group_id=group_id)
print("the invitation is listed:", poll_until(lambda: recipient.get_group_state(group_id), 15))
reply_group_id = recipient.call("POST", "/v1/groups/direct", {"user_id": sender.user_id})[
    "group_id"
]
wait_until(
    lambda: recipient.call("GET", f"/v1/groups/{reply_group_id}")["can_post"],
    "the recipient can write",
)
recipient.publish("are you there", group_id=reply_group_id)
wait_until(
    lambda: "are you there" in sender.get_texts(group_id=group_id),
    "the recipient's message arrives",
)
poll_until(lambda: texts <= recipient.get_texts(), 65)
report_failures("messages that never arrive, of 3", len(texts - recipient.get_texts()))
