"""Steps: author - forwarder - follower is a chain of three phones. The follower stores and confirms the author's 50
posts of 100 kB, and is their only other holder. Its store_bytes_max is then lowered to 4 MiB, so it evicts them.

Expected (DUR6): within 60 s no post that only the author holds is marked stored_elsewhere.
Got: all 50 keep the mark. With --control the follower links to the author directly, and the marks are cleared.

Cause (by reading): an author learns of an eviction only from a Refusal frame on a direct link (ReplicatorEvent::
RefusedByPeer in Engine::handle_replicator_event, crates/shardfeed-node/src/engine/dispatch.rs). An unfollow and a restore
send a loss notice (crates/shardfeed-node/src/app/social/losses.rs), but the eviction in app/feed/budget/ sends none.
"""

import sys
import time

from driver import Node, make_text, poll_until, report_failures, wait_until

POST_COUNT = 50

forwarder = Node("forwarder")
author = Node("author", forwarder)
follower = Node("follower", author if "--control" in sys.argv else forwarder)
follower.follow(author)
for _ in range(POST_COUNT):
    author.publish(make_text(100_000))
wait_until(lambda: author.count_stored_elsewhere() == POST_COUNT, "the follower confirms the posts")
follower.call("PUT", "/v1/storage", {"store_bytes_max": 4 << 20})
wait_until(lambda: not follower.get_texts(), "the follower evicts the posts")


def count_false_marks() -> int:
    time.sleep(1)
    return len(author.get_stored_elsewhere_texts() - follower.get_texts() - forwarder.get_texts())


poll_until(lambda: count_false_marks() == 0, 70)
report_failures(
    f"posts marked stored_elsewhere that no other node holds, of {POST_COUNT}", count_false_marks()
)
