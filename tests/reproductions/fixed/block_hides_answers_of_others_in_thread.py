"""Steps: Ann posts, Bob replies, Cat answers Bob and Ann answers Cat. Ann, who follows both, blocks Bob and requests the thread.
With --control Bob deletes his reply instead.

Expected: STO6, DUR3, and the app's text for Block, which removes "their posts, replies". Cat's and Ann's own replies stay in the thread.
Got: the thread has no reply and reply_count is 0, so the app says "No replies have reached this device" although it holds both.
Cause: crates/shardfeed-node/src/app/feed/descendants.rs, list_descendants, and reactions.rs, count_replies. They pass a missing
reply only by the annotation of its deletion, and the block deletes Bob's logs with the only link from Cat's reply to the post.
"""

import sys
import time

from driver import Node, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
ann, bob, cat = nodes = [Node(name, relay) for name in ("ann", "bob", "cat")]
for node in nodes:
    for other in nodes:
        if other is not node:
            node.follow(other)

chain = [(ann, ann.publish("question")["entry_id"])]
for node, parent_text, text in (
    (bob, "question", "by Bob"),
    (cat, "by Bob", "by Cat"),
    (ann, "by Cat", "by Ann"),
):
    wait_until(lambda node=node, text=parent_text: text in node.get_texts(), "the parent arrives")
    content = {"text": text, "reply_to": chain[-1][1], "reply_to_author": chain[-1][0].user_id}
    entry = node.call("POST", "/v1/entries", {"purpose": "posts", "content": content})
    chain.append((node, entry["entry_id"]))


def list_reply_texts() -> set[str]:
    replies = ann.call("GET", f"/v1/threads/{chain[0][1]}")["replies"]
    return {reply["content"]["text"] for reply in replies}


wait_until(lambda: len(list_reply_texts()) == 3, "the thread is complete")
if "--control" in sys.argv:
    bob.call("DELETE", f"/v1/entries/{chain[1][1]}")
else:
    ann.call("PUT", f"/v1/blocks/{bob.user_id}", {})
wait_until(lambda: "by Bob" not in ann.get_texts(), "Bob's reply disappears")
time.sleep(3)
report_failures(
    "replies by users who are not blocked that the thread omits",
    len({"by Cat", "by Ann"} - list_reply_texts()),
)
