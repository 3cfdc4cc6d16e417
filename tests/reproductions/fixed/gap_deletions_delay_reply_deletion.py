"""Steps: Bob replies five times to Ann, who does not follow him, and then writes 10,000 posts, of which her device keeps the first 2 MiB and an excerpt.
While she is offline he deletes 1,000 late posts that she never had, and the replies. With --control he deletes only the replies.

Expected (STO5, B4): her device erases the replies within 60 s of her return.
Got: it still shows all five.
Cause: 5a5bebbc. count_deletions (crates/shardfeed-store/src/replica/deletion_counts.rs) now names the last sequence of the excerpt, so the relay
answers with a random 16 KiB of all proofs up to it, including those in the gap, and the intervals between queries double to 10 minutes.
"""

import sys
import time

from driver import Node, make_text, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
ann, bob = Node("ann", relay), Node("bob", relay)
post_id = ann.publish("question")["entry_id"]


def publish_posts(count: int) -> list[str]:
    entries = [{"purpose": "posts", "content": {"text": make_text(400)}} for _ in range(count)]
    return [
        entry["entry_id"]
        for entry in bob.call("POST", "/v1/entries/batch", {"entries": entries})["entries"]
    ]


def wait_for_relay() -> None:
    publish_posts(25)
    wait_until(
        lambda: bob.call("GET", "/v1/timeline?limit=1")["entries"][0]["stored_elsewhere"],
        "the relay has Bob's posts",
    )


def count_replies() -> int:
    return len(ann.list_timeline(reply_to=post_id))


ann.stop()
content = {"text": "my answer", "reply_to": post_id, "reply_to_author": ann.user_id}
reply_ids = [
    bob.call("POST", "/v1/entries", {"purpose": "posts", "content": content})["entry_id"]
    for _ in range(5)
]
for _ in range(10):
    late_ids = publish_posts(1000)
wait_for_relay()
ann.start(relay)
wait_until(lambda: count_replies() == 5, "Ann has the replies")
time.sleep(5)
ann.stop()
for index, reply_id in enumerate(reply_ids):
    for entry_id in [reply_id, *([] if "--control" in sys.argv else late_ids[index::5])]:
        bob.call("DELETE", f"/v1/entries/{entry_id}")
wait_for_relay()
ann.start(relay)
poll_until(lambda: count_replies() == 0, 65)
report_failures("deleted replies that Ann still sees, of 5", count_replies())
