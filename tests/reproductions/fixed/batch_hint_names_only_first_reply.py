"""Steps: Bob has 12 MB of posts. While Ann, who does not follow him, is offline, he publishes 5 replies to her post in one batch, each followed
by a post of 50 kB, and then 25 posts.
She returns. With --control he publishes the replies one by one.

Expected (DEL6): she gets all 5 replies within 60 s.
Got: she gets only those near the first.
Cause: 230b0dfe. send_hints (crates/shardfeed-node/src/app/social/hints.rs) keeps one position per recipient and thread, and
answer_entry_query returns only the run around that entry.
"""

import sys
import time

from driver import Node, make_text, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
ann, bob = Node("ann", relay), Node("bob", relay)
post_id = ann.publish("question")["entry_id"]


def publish_batch(contents: list[dict]) -> None:
    entries = [{"purpose": "posts", "content": content} for content in contents]
    bob.call("POST", "/v1/entries/batch", {"entries": entries})


def count_replies() -> int:
    return len(ann.list_timeline(reply_to=post_id, include_excerpts="true"))


for _ in range(3):
    publish_batch([{"text": make_text(4000)} for _ in range(1000)])
ann.stop()
replies = [
    {"text": f"part {index}", "reply_to": post_id, "reply_to_author": ann.user_id}
    for index in range(5)
]
for batch in [[reply] for reply in replies] if "--control" in sys.argv else [replies]:
    publish_batch([content for reply in batch for content in (reply, {"text": make_text(50_000)})])
publish_batch([{"text": make_text()} for _ in range(25)])
wait_until(
    lambda: bob.call("GET", "/v1/timeline?limit=1")["entries"][0]["stored_elsewhere"],
    "the relay has Bob's posts",
)
time.sleep(1)
ann.start(relay)
poll_until(lambda: count_replies() == 5, 65)
report_failures("replies that did not arrive, of 5", 5 - count_replies())
