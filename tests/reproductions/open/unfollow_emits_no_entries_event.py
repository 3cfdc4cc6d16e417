"""Steps: a client subscribes to /v1/events. Its user unfollows an author, which removes that author's post, and then
blocks the author, which hides a group message.
--control lets the author delete the two entries instead.

Expected: API7, an `entries` event that covers the author, and one that covers the group.

Got: only `follows`, and `entries` for the user's own id.

Cause (by reading): `review_feed_changes` in crates/shardfeed-node/src/app/feed/mod.rs emits `entries` only for heads
that advanced.
"""

import json
import sys
import threading
import time
import urllib.request

from driver import OPENER, Node, create_group, poll_until, report_failures, wait_until

IS_CONTROL = "--control" in sys.argv

author = Node("author")
reader = Node("reader", author)
group_id = create_group(author, reader)
reader.follow(author)
post_id, message_id = (
    author.publish("post")["entry_id"],
    author.publish("message", group_id=group_id)["entry_id"],
)
wait_until(lambda: reader.get_texts() == {"post", "message"}, "the entries arrive")
headers = {"Authorization": f"Bearer {reader.api['token']}"}
stream, scopes = (
    OPENER.open(urllib.request.Request(reader.api["url"] + "/v1/events", headers=headers)),
    set(),
)


def collect_events() -> None:
    for line in stream:
        if line.startswith(b"data:") and (event := json.loads(line[5:]))["type"] == "entries":
            scopes.add(event["author"] or event["group_id"])


threading.Thread(target=collect_events, daemon=True).start()
missing_count = 0
for text, entry_id, scope, method, path in (
    ("post", post_id, author.user_id, "DELETE", f"/v1/follows/{author.user_id}"),
    ("message", message_id, group_id, "PUT", f"/v1/blocks/{author.user_id}"),
):
    time.sleep(3)
    scopes.clear()
    if IS_CONTROL:
        author.call("DELETE", f"/v1/entries/{entry_id}")
    else:
        reader.call(method, path)
    wait_until(lambda text=text: text not in reader.get_texts(), f"the {text} is no longer listed")
    missing_count += not poll_until(lambda scope=scope: scopes & {scope, None}, 10)
report_failures("changes without an entries event, of 2", missing_count)
