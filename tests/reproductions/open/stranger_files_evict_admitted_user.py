"""Steps: a relay with a store_bytes_max of 20 MiB admits one user and confirms 12 MB of that user's posts. A stranger
who is not admitted makes the relay the mirror of a new group, and sends 12 files of 1 MiB to it. With --control, the
stranger attaches the files to public posts instead.

Expected: strangers never displace admitted users (STO2, LIM9); their mirrored groups share a tenth of the budget.
Got: the stranger's files take half of the budget, and the relay evicts all 120 posts of the admitted user.
Cause: by reading, UnadmittedUsage in crates/shardfeed-node/src/app/groups/mirrors/quota.rs counts only log_bytes, and
evict_replicas in crates/shardfeed-node/src/app/attachments/quota.rs evicts only beyond half of the budget. list_users
in crates/shardfeed-node/src/app/feed/budget/mod.rs omits the files of mirrored groups, so select_evictions attributes
the excess to nobody and takes the admitted user.
"""

import os
import sys
import time

from driver import Node, create_group, report_failures, require, set_mirror

relay = Node("relay", flags=["--relay"])
relay.call("PUT", "/v1/storage", {"store_bytes_max": 20 << 20})
member = Node("member", relay)
relay.call("POST", "/v1/admissions", {"user_ids": [member.user_id]})
texts = member.publish_large_texts(120)
require(
    texts <= relay.get_texts(author=member.user_id),
    "relay lacks posts of member before the stranger connects",
)
member.stop()

stranger = Node("stranger", relay)
group_id = create_group(stranger)
set_mirror(stranger, group_id, relay)
for _ in range(12):
    stranger.publish_file(
        b"data" + os.urandom(1 << 20), None if "--control" in sys.argv else group_id
    )
    time.sleep(1)
time.sleep(5)
print("files of the stranger on the relay:", len(list(relay.directory.glob("blobs/replicas/*"))))
report_failures(
    "posts of the admitted user evicted, of 120",
    len(texts - relay.get_texts(author=member.user_id)),
)
