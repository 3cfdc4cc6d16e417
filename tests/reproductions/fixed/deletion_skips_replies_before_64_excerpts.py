"""Steps: Bob has 25 MB of posts. He replies 70 times to Ann, who does not follow him, with a post after each reply, so that her device keeps
70 excerpts. While she is offline he deletes his first two replies and his last, and writes 25 posts. With --control he replies 50 times.

Expected (STO5; protocol/notices: the query covers tombstones "also for excerpts"): her device erases the three replies within 60 s.
Got: the first two stay. No later query covers them.
Cause: c5aaa5f0. count_deletions (crates/shardfeed-store/src/replica/deletion_counts.rs) always names the newest MAX_COUNTED_EXCERPTS of a user.
"""

import sys
import time

from driver import Node, make_text, poll_until, report_failures, wait_until

reply_count = 50 if "--control" in sys.argv else 70
relay = Node("relay", flags=["--relay"])
ann, bob = Node("ann", relay), Node("bob", relay)
post_id = ann.publish("question")["entry_id"]


def publish_posts(count: int, length: int = 400) -> None:
    entries = [{"purpose": "posts", "content": {"text": make_text(length)}} for _ in range(count)]
    bob.call("POST", "/v1/entries/batch", {"entries": entries})


def wait_for_relay() -> None:
    publish_posts(25)
    wait_until(
        lambda: bob.call("GET", "/v1/timeline?limit=1")["entries"][0]["stored_elsewhere"],
        "the relay has Bob's posts",
    )
    time.sleep(1)


def get_reply_ids() -> set[str]:
    replies = ann.list_timeline(reply_to=post_id, include_excerpts="true")
    return {entry["entry_id"] for entry in replies}


for _ in range(10):
    publish_posts(1000, 2500)
ann.stop()
reply_ids = []
for index in range(reply_count):
    content = {"text": f"reply {index}", "reply_to": post_id, "reply_to_author": ann.user_id}
    entry = bob.call("POST", "/v1/entries", {"purpose": "posts", "content": content})
    reply_ids.append(entry["entry_id"])
    publish_posts(1)
    time.sleep(0.05)
wait_for_relay()
ann.start(relay)
wait_until(lambda: len(get_reply_ids()) == reply_count, "Ann has the replies")
ann.stop()
deleted_ids = {*reply_ids[:2], reply_ids[-1]}
for entry_id in deleted_ids:
    bob.call("DELETE", f"/v1/entries/{entry_id}")
wait_for_relay()
ann.start(relay)
poll_until(lambda: not deleted_ids & get_reply_ids(), 65)
report_failures("deleted replies that Ann still sees, of 3", len(deleted_ids & get_reply_ids()))
