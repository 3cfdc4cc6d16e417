"""Steps: a user has 30 unread notifications. A client lists the first 10, marks all as read, and follows `next` to the end.
--control does not mark them as read.

Expected: API4, the pages hold each of the 30 notifications once.

Got: the second page repeats the first, so the pages hold 40.

Cause (by reading): `Record::get_sort_key` in crates/shardfeed-node/src/app/social/notifications.rs starts with the
mutable `is_unread`, and the cursor is that key. Once read, every record sorts below the cursor of an unread one.
"""

import sys

from driver import Node, report_figure, wait_until

IS_CONTROL = "--control" in sys.argv
REPLY_COUNT = 30

author = Node("author")
reader = Node("reader", author)
author.follow(reader)
post_id = author.publish("post")["entry_id"]
for index in range(REPLY_COUNT):
    reader.call(
        "POST",
        "/v1/entries",
        {"purpose": "posts", "content": {"text": f"reply {index}", "reply_to": post_id}},
    )
wait_until(lambda: len(author.list_all("notifications")) == REPLY_COUNT, "the replies arrive")

page = author.call("GET", "/v1/notifications?limit=10")
entry_ids = [notification["entry_id"] for notification in page["notifications"]]
if not IS_CONTROL:
    author.call("POST", "/v1/notifications/read", {})
while page["next"]:
    page = author.call("GET", f"/v1/notifications?limit=10&after={page['next']}")
    entry_ids += [notification["entry_id"] for notification in page["notifications"]]
counts = (len(entry_ids), len(set(entry_ids)))
report_figure(
    "(listed, distinct) notifications, expected (30, 30)",
    counts,
    counts == (REPLY_COUNT, REPLY_COUNT),
)
