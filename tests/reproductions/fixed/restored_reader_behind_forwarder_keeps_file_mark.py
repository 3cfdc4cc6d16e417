"""Steps: without a relay, an author reaches its only follower through a phone that follows nobody. The follower keeps the author's
public photo, and is then restored from a backup that predates the follow. All three stay connected for 80 s. With --control the
follower is linked to the author directly.

Expected (DUR5, DUR6; protocol/files.md, "the author compares that reader's inventory every 30 s"): stored_elsewhere clears.
Got: the post stays marked although only the author holds the photo. 5727263 fails with and without the forwarder.
Cause, by reading: Engine::start_comparison in crates/shardfeed-node/src/engine/files/comparisons.rs sends ReaderInventory with
Scope::Author, which a forwarder routes toward the author's subscribers. The restored reader is none any more.
"""

import os
import sys
import time

from driver import SCRATCH, Node, poll_until, report_failures, require, wait_until

author = Node("author")
forwarder = Node("forwarder", author)
peer = author if "--control" in sys.argv else forwarder
follower = Node("follower", peer)
follower.call("POST", "/v1/backups", {"output_directory": str(SCRATCH / "backup")})
follower.follow(author)
author.publish_file(b"data" + os.urandom(200_000))
wait_until(lambda: author.count_stored_elsewhere() == 1, "the follower confirms the photo")
time.sleep(2)
follower.stop()
follower.directory = SCRATCH / "backup"
follower.start(peer)
is_cleared = poll_until(lambda: author.count_stored_elsewhere() == 0, 80)
is_held = any(any(node.directory.glob("blobs/*/*")) for node in (follower, forwarder))
require(not is_held, "another node holds the photo")
report_failures("photos marked stored_elsewhere that no other node holds", int(not is_cleared))
