"""Steps: a phone has a store_bytes_max of 20 MiB, 16 MiB of its own photos, and one followed user. Another member of a
group without a mirror sends 12 photos of 1 MiB. With --control, the group has a mirror.

Expected: store_bytes_max bounds the database and all files (STO1), since the phone's own data fits.
Got: the phone keeps 9 of the other member's photos, stays at 125% of its budget, and evicts and refuses its follows.
Cause: by reading, has_capacity_for_file and evict_replicas in crates/shardfeed-node/src/app/attachments/quota.rs
compare kept files only with half of the budget, never with the space that the user's own data leaves.
"""

import os
import sys
import time

from driver import Node, create_group, poll_until, report_figure, set_mirror, wait_until

BUDGET_BYTES = 20 << 20


def get_used_bytes() -> int:
    return phone.call("GET", "/v1/storage")["used_bytes"]


relay = Node("relay", flags=["--relay"])
phone, member, author = Node("phone", relay), Node("member", relay), Node("author", relay)
phone.call("PUT", "/v1/storage", {"store_bytes_max": BUDGET_BYTES})
phone.follow(author)
author.publish("post")
wait_until(lambda: "post" in phone.get_texts(), "the post arrives")
for _ in range(16):
    phone.publish_file(b"data" + os.urandom(1 << 20))
group_id = create_group(phone, member)
if "--control" in sys.argv:
    set_mirror(phone, group_id, relay)
    time.sleep(3)
for _ in range(12):
    member.publish_file(b"data" + os.urandom(1 << 20), group_id)
    time.sleep(0.5)
time.sleep(5)
is_within_budget = poll_until(lambda: get_used_bytes() <= BUDGET_BYTES, 30)
print("the followed user's post is shown:", "post" in phone.get_texts())
report_figure(
    "used_bytes in percent of store_bytes_max",
    get_used_bytes() * 100 // BUDGET_BYTES,
    is_within_budget,
)
