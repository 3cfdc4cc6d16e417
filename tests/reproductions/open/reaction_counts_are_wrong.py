"""Steps: (1) three users like a post, and the first repeats the like 999 times. (2) An admin hides a reply in a group,
after one member's client has listed its notifications.
--control likes once, and does not list notifications.

Expected: LIM4 and /openapi.json, `like_count` is the number of users, 3, and `reply_count` equals the listed replies, 0.

Got: `like_count` is 1, and `reply_count` is 1.

Cause (by reading), in crates/shardfeed-node/src/app/feed/reactions.rs: `count_likes` applies the limit of 999 before it
removes duplicates, and `list_related` counts a hidden reply if it was indexed before it was hidden.
"""

import sys
import time

from driver import Node, create_group, report_figure, wait_until

IS_CONTROL = "--control" in sys.argv

viewer = Node("viewer")
admin, member = Node("admin", viewer), Node("member", viewer)
post_id = viewer.publish("post")["entry_id"]
like = {"purpose": "likes", "content": {"target": post_id}}
viewer.call("POST", "/v1/entries/batch", {"entries": [like] * (1 if IS_CONTROL else 999)})
for node in (admin, member):
    viewer.follow(node)
    node.call("POST", "/v1/entries", like)
    wait_until(
        lambda node=node: viewer.list_all("entries", author=node.user_id), "the like arrives"
    )
viewer.list_timeline()
time.sleep(5)  # The index becomes complete.
like_count = viewer.call("GET", f"/v1/entries/{post_id}")["like_count"]

group_id = create_group(admin, member)
question_id = admin.publish("question", group_id=group_id)["entry_id"]
admin_reply = {"group_id": group_id, "content": {"text": "reply", "reply_to": question_id}}
reply_id = admin.call("POST", "/v1/entries", admin_reply)["entry_id"]
wait_until(lambda: "reply" in member.get_texts(), "the reply arrives")
if not IS_CONTROL:
    member.list_all("notifications")
admin.call("PUT", f"/v1/groups/{group_id}/hidden/entries/{reply_id}", {})
wait_until(lambda: "reply" not in member.get_texts(), "the reply is hidden")
counts = (like_count, member.call("GET", f"/v1/entries/{question_id}")["reply_count"])
report_figure("(like_count, reply_count), expected (3, 0)", counts, counts == (3, 0))
