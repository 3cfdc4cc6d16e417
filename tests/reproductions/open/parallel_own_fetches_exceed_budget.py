"""Steps: a phone has a store_bytes_max of 20 MiB and one followed user. While it is stopped, its user posts 4 files of
7 MiB from a laptop. The phone then starts. With --control, the phone is online and the files are posted 3 s apart.

Expected: store_bytes_max bounds the database and all files (STO1); a device stops fetching its own user's files at half
of its budget.
Got: the phone fetches all 4, stays at 140% of its budget, and evicts and refuses its follows.
Cause: by reading, start_attempt in crates/shardfeed-node/src/engine/files/replication.rs gives each of 4 concurrent
fetches the whole of get_free_own_bytes, which omits transfers in progress. Files in blobs/own are never evicted.
"""

import os
import sys
import time

from driver import Node, link_device, poll_until, report_figure, wait_until

BUDGET_BYTES = 20 << 20
is_control = "--control" in sys.argv


def get_used_bytes() -> int:
    return phone.call("GET", "/v1/storage")["used_bytes"]


relay = Node("relay", flags=["--relay"])
laptop, author = Node("laptop", relay), Node("author", relay)
phone = link_device("phone", laptop, relay)
phone.call("PUT", "/v1/storage", {"store_bytes_max": BUDGET_BYTES})
phone.follow(author)
author.publish("post")
wait_until(lambda: "post" in phone.get_texts(), "the post arrives")
if not is_control:
    phone.stop()
for _ in range(4):
    laptop.publish_file(b"data" + os.urandom(7 << 20))
    time.sleep(3)
if not is_control:
    phone.start(relay)
time.sleep(10)
is_within_budget = poll_until(lambda: get_used_bytes() <= BUDGET_BYTES, 30)
print("the followed user's post is shown:", "post" in phone.get_texts())
report_figure(
    "used_bytes in percent of store_bytes_max",
    get_used_bytes() * 100 // BUDGET_BYTES,
    is_within_budget,
)
