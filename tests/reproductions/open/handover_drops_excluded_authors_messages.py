"""Steps: while the admin is offline, an author writes 5 messages that a second member stores. The author leaves, hands
over to that member and deletes its copy. The second member leaves too. The admin, who has heard of none of this, excludes
the author. Then all connect. With --control, the admin does not exclude the author.

Expected: the admin lists the 5 messages, perhaps marked `late` (DUR8, GRP3, DUR3).
Got: the admin discards them and still sends a complete receipt, on which the second member deletes the last copy.
Cause: crates/shardfeed-node/src/app/groups/handover/receiver.rs, classify_changes and Receiver::handle_message (by reading).
A batch beyond the cut-off is Import::Unneeded, which counts as stored. The sender had accepted those messages as a member,
but as a leaver it never learns of the cut-off and cannot witness them (groups/late.rs, may_witness).
"""

import sys
import time

from driver import Node, create_group, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
admin, author, holder = (Node(name, relay) for name in ("admin", "author", "holder"))
group_id = create_group(admin, author, holder)
path = f"/v1/groups/{group_id}"
author.publish("hello", group_id=group_id)
wait_until(lambda: "hello" in admin.get_texts() & holder.get_texts(), "the first message arrives")
admin.stop()

texts = {f"message {index}" for index in range(5)}
for text in texts:
    author.publish(text, group_id=group_id)
wait_until(
    lambda: (
        texts <= holder.get_texts()
        and texts <= author.get_stored_elsewhere_texts(group_id=group_id)
    ),
    "the messages are stored_elsewhere",
)
author.call("POST", f"{path}/leave", {})
wait_until(lambda: author.call("GET", path)["waiting_for"] is None, "the author's handover ends")
holder.call("POST", f"{path}/leave", {})
time.sleep(2)
holder.stop()
author.stop()

admin.start(relay)
if not is_control:
    admin.call("DELETE", f"{path}/members/{author.user_id}")
holder.start(relay)
author.start(relay)
poll_until(lambda: texts <= admin.get_texts(), 60)
print(
    "waiting_for of the author and the second member:",
    [node.call("GET", path)["waiting_for"] for node in (author, holder)],
)

# Both return, so that any copy that is only hidden would be listed again.
for node in (author, holder):
    node.call(
        "POST", "/v1/groups/join", admin.call("POST", f"{path}/members", {"user_id": node.user_id})
    )
    wait_until(lambda node=node: "hello" in node.get_texts(), f"{node.name} joins again")
time.sleep(10)
print(
    "listed by any node after both joined again:",
    len(texts & (admin.get_texts() | author.get_texts() | holder.get_texts())),
)
report_failures("confirmed messages lost, of 5", len(texts - admin.get_texts()))
