"""Steps: Ann follows Bob. While her node is off, Bob writes 2,000 posts and then replies to her. Her node starts, syncs and idles for
20 s, and she runs `shardfeed notifications` once. With --control Bob writes 100 posts.

Expected: DEL6, API4. The list has the reply, which `GET /v1/entries` shows.
Got: "No notifications.", with nothing that marks the list as incomplete. A later call has it. Without a call, that lasts 600 s.
Cause: crates/shardfeed-node/src/app/feed/indexer.rs. Notifications come from the term index, which waits for UNATTENDED_DELAY until
a reader calls, and index_for_reader then indexes only two slices before list_notifications answers. A search scans the rest.
"""

import json
import sys
import time

from driver import Node, make_text, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
ann, bob = Node("ann", relay), Node("bob", relay)
post_id = ann.publish("question")["entry_id"]


def publish_posts(count: int) -> None:
    for start in range(0, count, 1000):
        contents = [{"text": make_text(400)} for _ in range(min(1000, count - start))]
        entries = [{"purpose": "posts", "content": content} for content in contents]
        bob.call("POST", "/v1/entries/batch", {"entries": entries})


def wait_for_relay() -> None:
    wait_until(
        lambda: bob.call("GET", "/v1/timeline?limit=1")["entries"][0]["stored_elsewhere"],
        "the relay has Bob's posts",
    )


def publish_reply() -> str:
    content = {"text": "my answer", "reply_to": post_id, "reply_to_author": ann.user_id}
    return bob.call("POST", "/v1/entries", {"purpose": "posts", "content": content})["entry_id"]


ann.follow(bob)
ann.stop()
publish_posts(100 if "--control" in sys.argv else 2000)
publish_reply()
publish_posts(1)
wait_for_relay()
ann.start(relay)
wait_until(lambda: "my answer" in ann.get_texts(), "Ann's device has the reply")
time.sleep(20)
notifications = json.loads(ann.run_command("notifications").stdout)["notifications"]
report_failures("stored replies that the list omits", 1 - len(notifications))
