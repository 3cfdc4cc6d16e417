"""Steps: a relay with a store_bytes_max of 2 MiB evicts an author, and forwards the author's 25 posts to the only
follower, who confirms them. The follower unfollows, which deletes them. All stay connected. With --control, the relay's
budget is 100 MiB.

Expected: stored_elsewhere clears within 65 s when the holder unfollows (DUR6).
Got: all 25 posts keep the mark although only their author holds them.
Cause: by reading, report_unfollow in crates/shardfeed-node/src/app/social/losses.rs sends no loss notice while a
trusted relay is connected, also if that relay refuses the author's topic.
"""

import sys
import time

from driver import Node, report_failures, wait_until


def count_false_marks() -> int:
    return len(author.get_stored_elsewhere_texts() - relay.get_texts() - follower.get_texts())


relay = Node("relay", flags=["--relay"])
relay.call("PUT", "/v1/storage", {"store_bytes_max": (100 if "--control" in sys.argv else 2) << 20})
author, follower = Node("author", relay), Node("follower", relay)
follower.follow(author)
texts = author.publish_large_texts(25)
wait_until(lambda: texts <= follower.get_texts(), "follower gets 25 posts")
time.sleep(10)
wait_until(lambda: author.count_stored_elsewhere() == 25, "25 posts are confirmed")
follower.call("DELETE", f"/v1/follows/{author.user_id}")
wait_until(lambda: not follower.get_texts(), "follower deletes the posts")
deadline = time.monotonic() + 65
while count_false_marks() > 0 and time.monotonic() < deadline:
    time.sleep(2)
report_failures(
    "posts marked stored_elsewhere that no other node holds, of 25", count_false_marks()
)
