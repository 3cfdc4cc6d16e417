"""Steps: an author posts 15 photos of 1 MiB to a relay whose store_bytes_max is 20 MiB, so the relay evicts the oldest
files beyond half of its budget. The operator then raises the budget to 200 MiB. The author restarts and stays connected
for 60 s, and then goes offline. A follower downloads each photo that is marked stored_elsewhere. With --control, the
budget is 200 MiB from the start.

Expected: stored_elsewhere covers each attachment (DUR5) and clears when the holder evicts (DUR6), so each marked photo
can be downloaded.
Got: all 15 posts keep the mark, 6 photos are on no other node, and the author never uploads them again.
Cause: by reading, evict_replicas in crates/shardfeed-node/src/app/attachments/quota.rs deletes public files without
telling anyone. The author drops Keeper::Relay only after a refusal of the whole topic or a restore, and
list_missing_keepers in crates/shardfeed-node/src/engine/files/replication.rs never checks a confirmation again.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from driver import Node, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
relay.call(
    "PUT", "/v1/storage", {"store_bytes_max": (200 if "--control" in sys.argv else 20) << 20}
)
author = Node("author", relay)
for _ in range(15):
    author.publish_file(b"data" + os.urandom(1 << 20))
    poll_until(lambda: author.list_timeline()[-1]["stored_elsewhere"], 3)
relay.call("PUT", "/v1/storage", {"store_bytes_max": 200 << 20})
author.stop()
author.start(relay)
time.sleep(60)
marked_entries = [entry for entry in author.list_timeline() if entry["stored_elsewhere"]]
blob_ids = [entry["content"]["attachments"][0]["blob_id"] for entry in marked_entries]
author.stop()
follower = Node("follower", relay)
follower.follow(author)
wait_until(lambda: len(follower.list_timeline()) == 15, "follower gets 15 posts")
with ThreadPoolExecutor(15) as executor:
    downloads = list(
        executor.map(lambda blob_id: follower.download_file(blob_id, author), blob_ids)
    )
report_failures(
    f"photos marked stored_elsewhere that no other node holds, of {len(blob_ids)}",
    downloads.count(None),
)
