"""Steps: a client subscribes to /v1/events and loads its timeline and notifications. Another user replies to its post and
likes it. The client reloads the timeline after the entries arrive, and waits TIMEOUT_S for a `notifications` event.
It then marks all notifications as read, and lists them.
--control polls /v1/notifications during the wait.

Expected: API7, a `notifications` event, and no unread notification after all were marked as read.

Got: no event. Both notifications are created only by the final list call, so they are unread, and their `timestamp`
is the time of that call instead of their arrival.

Cause (by reading): only `index_slice` in crates/shardfeed-node/src/app/feed/indexer.rs calls `review_reaction`, and
`run_term_slice` does not index a backlog of up to 512 positions. `list_notifications` indexes as a side effect.
"""

import json
import sys
import threading
import time
import urllib.request

from driver import OPENER, Node, poll_until, report_failures, wait_until

IS_CONTROL = "--control" in sys.argv
TIMEOUT_S = 65

author = Node("author")
reader = Node("reader", author)
author.follow(reader)
reader.follow(author)
post_id = author.publish("post")["entry_id"]
wait_until(
    lambda: "post" in reader.get_texts() and author.list_all("notifications"),
    "the post and the follow arrive",
)

request = urllib.request.Request(
    author.api["url"] + "/v1/events", headers={"Authorization": f"Bearer {author.api['token']}"}
)
stream, event_types = OPENER.open(request), set()


def collect_events() -> None:
    for line in stream:
        if line.startswith(b"data:"):
            event_types.add(json.loads(line[5:])["type"])


threading.Thread(target=collect_events, daemon=True).start()
author.list_timeline()
reader.call(
    "POST", "/v1/entries", {"purpose": "posts", "content": {"text": "reply", "reply_to": post_id}}
)
reader.call("POST", "/v1/entries", {"purpose": "likes", "content": {"target": post_id}})
wait_until(
    lambda: (
        [(entry["reply_count"], entry["like_count"]) for entry in author.list_timeline()]
        == [(1, 1)]
    ),
    "the reply and the like arrive",
)
arrival_ms = time.time() * 1000


def has_notifications_event() -> bool:
    if IS_CONTROL:
        author.list_all("notifications")
    return "notifications" in event_types


has_event = poll_until(has_notifications_event, TIMEOUT_S)
print(f"event types: {sorted(event_types)}")
author.call("POST", "/v1/notifications/read", {})
notifications = author.list_all("notifications")
unread_count = sum(notification["is_unread"] for notification in notifications)
print(f"unread after marking all as read: {unread_count}")
print(
    f"newest timestamp minus arrival: {(notifications[0]['timestamp'] - arrival_ms) / 1000:.0f} s"
)
report_failures("missing events plus unread notifications", (not has_event) + unread_count)
