"""Steps: while a member is offline, an author writes 100 messages of 1 kB and deletes the first. The admin gets all of that
and excludes the author, who then deletes its copy. Later the admin leaves. The member returns and takes the handover.
With --control, the author deletes no message.

Expected: the member lists the other 99 messages, all of which lie before the cut-off (DUR8, GRP3, DUR3).
Got: the member discards the author's whole log and still sends a complete receipt, on which the admin deletes the last copy.
Cause: crates/shardfeed-node/src/app/groups/handover/receiver.rs, classify_changes (by reading). The first batch carries the
proof of the deletion without its tombstone, which creates a marker. A marker of an excluded user is Import::Unneeded, the
worst outcome decides, so the batch is rolled back and Receiver::handle_message drops the log as if it were stored.
"""

import sys
import time

from driver import Node, create_group, make_text, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
admin, author, member = (Node(name, relay) for name in ("admin", "author", "member"))
group_id = create_group(admin, author, member)
path = f"/v1/groups/{group_id}"
member.publish("hello", group_id=group_id)
wait_until(lambda: "hello" in admin.get_texts() & author.get_texts(), "the first message arrives")
member.stop()

entry_id = author.publish(make_text(1000), group_id=group_id)["entry_id"]
texts = {make_text(1000) for _ in range(99)}
for text in texts:
    author.publish(text, group_id=group_id)
if "--control" not in sys.argv:
    author.call("DELETE", f"/v1/entries/{entry_id}")
wait_until(
    lambda: admin.get_texts() == author.get_texts(), "the admin has the messages and the deletion"
)
wait_until(
    lambda: texts <= author.get_stored_elsewhere_texts(group_id=group_id),
    "the messages are stored_elsewhere",
)
admin.call("DELETE", f"{path}/members/{author.user_id}")
wait_until(lambda: author.get_group_state(group_id) == "excluded", "the author is excluded")
author.call("POST", f"{path}/leave", {})
wait_until(lambda: author.call("GET", path)["waiting_for"] is None, "the author deletes its copy")
admin.call("POST", f"{path}/leave", {})

member.start(relay)
poll_until(lambda: texts <= member.get_texts(), 60)
print("waiting_for of the admin:", admin.call("GET", path)["waiting_for"])

# Both return, so that any copy that is only hidden would be listed again.
wait_until(lambda: member.call("GET", path)["role"] == "admin", "the member succeeds the admin")
for node in (admin, author):
    node.call(
        "POST", "/v1/groups/join", member.call("POST", f"{path}/members", {"user_id": node.user_id})
    )
    wait_until(lambda node=node: "hello" in node.get_texts(), f"{node.name} joins again")
time.sleep(10)
report_failures("confirmed messages lost, of 99", len(texts - member.get_texts()))
