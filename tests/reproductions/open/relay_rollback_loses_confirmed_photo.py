"""Steps: a relay confirms a post with a photo. Its data directory is then rolled back in place to before the post, as
by a disk snapshot. The author stays connected for 65 s and goes offline. --control restarts the relay without a
rollback.

Expected: if the post is still marked stored_elsewhere, a follower can download the photo from the relay (DUR5, FIL2,
B1).
Got: the relay fetches the post again but never the photo, and the mark stays.
Cause: by reading, reset_receipts_after_restore in crates/shardfeed-node/src/app/feed/receipts.rs compares only the
relay's store id, which a rollback in place preserves.
"""

import os
import sys

from driver import Node, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
author = Node("author", relay)
wait_until(author.is_synced, "the author syncs")
relay.stop()
snapshot = relay.read_files()
relay.start()
photo = os.urandom(200_000)
_, blob_id = author.publish_file(photo)
wait_until(
    lambda: author.count_stored_elsewhere() == 1, "the relay confirms the post and its photo"
)
relay.stop()
if "--control" not in sys.argv:
    for path, content in relay.read_files().items():
        if path not in snapshot:
            path.unlink()
        elif snapshot[path] != content:
            path.write_bytes(snapshot[path])
relay.start()
wait_until(lambda: author.is_synced() and "photo" in relay.get_texts(), "the relay lists the post")
poll_until(lambda: relay.has_bytes_on_disk(photo[-64:]), 65)
is_marked = author.count_stored_elsewhere() == 1
author.stop()
follower = Node("follower", relay)
follower.follow(author)
wait_until(lambda: "photo" in follower.get_texts(), "the follower lists the post")
is_available = follower.download_file(blob_id, author) == photo
print("stored_elsewhere:", is_marked, "photo available without the author:", is_available)
report_failures(
    "photos marked stored_elsewhere that only the author stores, of 1",
    int(is_marked and not is_available),
)
