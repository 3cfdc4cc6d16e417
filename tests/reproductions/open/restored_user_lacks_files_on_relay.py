"""Steps: a relay confirms an author's photo and 2.5 MB of posts, and the author goes offline. The operator lowers
store_bytes_max, which evicts the author, and raises it again. The author returns for 65 s and goes offline, and a
follower downloads the photo. With --control, the author stays online during the eviction.

Expected: an evicted user is stored again once there is room (STO3, FIL2), or stored_elsewhere clears (DUR6).
Got: the relay gets the posts again but not the photo, and the post keeps its mark.
Cause: by reading, reset_relay_copies in crates/shardfeed-node/src/engine/files/replication.rs drops Keeper::Relay only
if the device sees the refusal. An eviction that began and ended while it was offline leaves no trace.
"""

import os
import sys
import time

from driver import Node, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
author = Node("author", relay)
photo = b"data" + os.urandom(50_000)
_, blob_id = author.publish_file(photo)
author.publish_large_texts(25)
wait_until(lambda: author.count_stored_elsewhere() == 26, "relay confirms 26 posts")
if not is_control:
    author.stop()
relay.call("PUT", "/v1/storage", {"store_bytes_max": 1 << 20})
wait_until(lambda: not relay.get_texts(), "relay evicts author")
time.sleep(3)
relay.call("PUT", "/v1/storage", {"store_bytes_max": 1 << 30})
if not is_control:
    author.start(relay)
wait_until(lambda: "photo" in relay.get_texts(), "relay stores author again")
poll_until(lambda: any(relay.directory.glob("blobs/replicas/*")), 65)
print("stored_elsewhere:", "photo" in author.get_stored_elsewhere_texts())
author.stop()
follower = Node("follower", relay)
follower.follow(author)
wait_until(lambda: "photo" in follower.get_texts(), "follower gets the post")
report_failures(
    "photos that the relay did not get again, of 1",
    int(follower.download_file(blob_id, author) != photo),
)
