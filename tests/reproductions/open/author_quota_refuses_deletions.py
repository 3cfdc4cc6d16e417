"""Steps: a relay has an author_bytes_max of 300,000. An author's 4 posts reach that quota, and the relay confirms all
of them. The author deletes the 4 posts and stays connected for 60 s. It then goes offline, and a new user follows it.
With --control, the quota is 400,000.

Expected: a deletion overwrites the payload on every honest peer (STO5), which would also free the author's quota.
Got: the relay refuses the tombstones. It keeps the 4 deleted posts and gives them to the new follower. The author can
never get below the quota. Turning on admitted_only has the same effect on the stored posts of unadmitted users.
Cause: by reading, import_tombstone in crates/shardfeed-store/src/replica/import.rs and admit_run in
crates/shardfeed-store/src/replica/import_runs.rs apply is_leaf_admitted to deletions, and omit_refused_requests in
crates/shardfeed-store/src/replica/refusals.rs keeps them off the wire. Only RefusalReason::MirrorFull has an exception.
"""

import sys
import time

from driver import Node, make_text, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
relay.call(
    "PUT", "/v1/storage", {"author_bytes_max": 400_000 if "--control" in sys.argv else 300_000}
)
author = Node("author", relay)
texts, entry_ids = [make_text(length) for length in (100, 100_000, 100_000, 100_000)], []
for text in texts:
    entry_ids.append(author.publish(text)["entry_id"])
    wait_until(
        lambda: author.count_stored_elsewhere() == len(entry_ids),
        f"relay confirms post {len(entry_ids)}",
    )
for entry_id in entry_ids:
    author.call("DELETE", f"/v1/entries/{entry_id}")
poll_until(lambda: not relay.get_texts(author=author.user_id), 60)
print("deleted posts that the relay lists:", len(relay.get_texts(author=author.user_id)))
author.stop()
follower = Node("follower", relay)
follower.follow(author)
time.sleep(5)
report_failures(
    "deleted posts that a new follower received, of 4", len(follower.get_texts() & set(texts))
)
