"""Steps: Bob has 1.2 MB of posts. Ann does not follow him. While his relay is down, he likes 64 of her posts in one batch, and the
relay returns. With --follow he follows her and then likes 32 posts one by one. With --control he likes 20 posts.

Expected (DEL6): Ann is notified of every like, and of the follow.
Got: she gets none of the 64 likes. With --follow she never gets the follow.
Cause: 5a5bebbc. send_positions (crates/shardfeed-node/src/app/social/positions.rs) adds one entry notice per like after the hint, and
Outbox::insert (outbox.rs) keeps the newest 64 envelopes per recipient, whatever their kind. An entry notice without its hint causes nothing.
"""

import sys
import time

from driver import Node, make_text, poll_until, report_failures, wait_until

has_follow = "--follow" in sys.argv
like_count = 20 if "--control" in sys.argv else 32 if has_follow else 64
relay = Node("relay", flags=["--relay"])
ann, bob = Node("ann", relay), Node("bob", relay)


def publish_batch(node: Node, purpose: str, contents: list[dict]) -> None:
    entries = [{"purpose": purpose, "content": content} for content in contents]
    node.call("POST", "/v1/entries/batch", {"entries": entries})


def count_notifications(kind: str) -> int:
    return sum(item["kind"] == kind for item in ann.list_all("notifications"))


publish_batch(ann, "posts", [{"text": f"post {index}"} for index in range(like_count)])
publish_batch(bob, "posts", [{"text": make_text(4000)} for _ in range(300)])
post_ids = [entry["entry_id"] for entry in ann.list_timeline()]
if has_follow:
    # Ann's reply makes her a contact, so that Bob has her posts without a follow.
    reply = {
        "text": "reply",
        "reply_to": bob.publish("post")["entry_id"],
        "reply_to_author": bob.user_id,
    }
    publish_batch(ann, "posts", [reply])
else:
    bob.follow(ann)
wait_until(lambda: len(bob.list_timeline(author=ann.user_id)) >= like_count, "Bob has Ann's posts")
wait_until(lambda: bob.count_stored_elsewhere() >= 300, "the relay has Bob's posts")
time.sleep(2)
relay.stop()
likes = [{"target": post_id} for post_id in post_ids]
if has_follow:
    bob.follow(ann)
    for like in likes:
        publish_batch(bob, "likes", [like])
        time.sleep(0.02)
else:
    publish_batch(bob, "likes", likes)
relay.start()
wait_until(lambda: bob.is_synced() and ann.is_synced(), "both reach the relay")
poll_until(lambda: count_notifications("like") == like_count and count_notifications("follow"), 65)
print(
    f"likes: {count_notifications('like')} of {like_count}, follows: {count_notifications('follow')} of 1"
)
report_failures(
    "missing notifications",
    like_count + 1 - count_notifications("like") - count_notifications("follow"),
)
