"""Steps: the only follower stores a post, reaching its author through a forwarding phone. The follower connects to a
relay that stores only admitted users, and the author is not admitted. The follower then blocks the author, which
deletes the post. All links stay up. --control omits the block.

Expected: within 60 s the post is no longer marked stored_elsewhere, unless another node still stores it (DUR5, DUR6,
B1).
Got: the mark stays although only the author stores the post.
Cause: by reading, report_unfollow in crates/shardfeed-node/src/app/social/losses.rs sends no loss notice while any
chosen relay is connected, on the assumption that the relay holds the same entries.
"""

import sys
import time

from driver import Node, poll_until, report_failures, wait_until

TEXT = "post with one other holder"
relay, author, follower = Node("relay", flags=["--relay"]), Node("author"), Node("follower")
relay.call("PUT", "/v1/storage", {"admitted_only": True})
relay.call("POST", "/v1/admissions", {"user_ids": [follower.user_id]})
forwarder = Node("forwarder", author, follower)
follower.follow(author)
author.publish(TEXT)
wait_until(
    lambda: TEXT in follower.get_texts() and author.count_stored_elsewhere() == 1,
    "the follower confirms the post",
)
follower.add_peer(relay)
wait_until(
    lambda: any(peer["is_relay"] and peer["connected"] for peer in follower.get_status()["peers"]),
    "the relay connects",
)
time.sleep(5)
if "--control" not in sys.argv:
    follower.call("PUT", f"/v1/blocks/{author.user_id}")
    poll_until(lambda: not follower.has_bytes_on_disk(TEXT.encode()), 30)


def list_holders() -> list[str]:
    return [
        node.name for node in (follower, forwarder, relay) if node.has_bytes_on_disk(TEXT.encode())
    ]


def is_mark_false() -> bool:
    return author.count_stored_elsewhere() == 1 and not list_holders()


poll_until(lambda: not is_mark_false(), 65)
print("other holders:", list_holders(), "marked:", author.count_stored_elsewhere())
report_failures(
    "posts marked stored_elsewhere that no other node stores, of 1", int(is_mark_false())
)
