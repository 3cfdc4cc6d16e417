"""Steps: a user blocks another. The blocked user starts a direct chat. The first user removes the block, and the other
then opens the chat again and writes 3 messages. Both stay online. With --control, the block ends before the chat starts.

Expected: the invitation is listed after the block has ended, and the messages arrive once it is accepted (B4, GRP13).
Got: the invitation never appears, also after a restart. If the recipient starts a chat of its own, the sender lists one
conversation with all messages, and the recipient never gets those 3. If the first chat has the smaller id, it stays the
one that the sender lists, with partner_state "invited".
Cause: crates/shardfeed-node/src/app/groups/joining.rs, receive_envelope, drops the envelope of a blocked user, and
crates/shardfeed-node/src/app/feed/storage.rs, apply_block, does not call review_own_inbox on unblocking. The sender's
resume_direct_group in groups/direct.rs invites again only a partner that was removed (by reading).
"""

import sys
import time

from driver import Node, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
sender, recipient = Node("sender", relay), Node("recipient", relay)
wait_until(lambda: sender.is_synced() and recipient.is_synced(), "both sync with the relay")
recipient.call("PUT", f"/v1/blocks/{sender.user_id}", {})
if is_control:
    recipient.call("DELETE", f"/v1/blocks/{sender.user_id}")
sender.call("POST", "/v1/groups/direct", {"user_id": recipient.user_id})
time.sleep(8)  # The envelope reaches the recipient's inbox.
recipient.call("DELETE", f"/v1/blocks/{sender.user_id}")
recipient.stop()
recipient.start(relay)

group_id = sender.call("POST", "/v1/groups/direct", {"user_id": recipient.user_id})["group_id"]
texts = {f"after the block {index}" for index in range(3)}
for text in texts:
    sender.publish(text, group_id=group_id)
print(
    "the invitation is listed within 60 s:",
    poll_until(lambda: recipient.get_group_state(group_id), 60),
)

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
poll_until(lambda: texts <= recipient.get_texts(), 60)
print(
    "partner_state of the sender's chats:",
    [group["partner_state"] for group in sender.list_all("groups")],
)
report_failures(
    "messages after the block that never arrive, of 3", len(texts - recipient.get_texts())
)
