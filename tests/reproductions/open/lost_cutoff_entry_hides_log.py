"""Steps: a laptop publishes 5 posts, which the relay stores. Without the relay it publishes 300 kB more, which only the
phone gets. The phone revokes the laptop and reaches the relay over a slow link, just long enough to deliver the
revocation. The phone is then lost, and the user recovers at the relay and keeps all late entries.
With --control the phone completes its sync.

Expected: the replacement and a new follower show the 5 posts that the relay stores and shows (DEV7, DEV5, DUR4).
Got: both hide the whole log. None of its entries is listed as late, so the user cannot keep them.
Cause, by reading: apply_cutoff in crates/shardfeed-store/src/replica/cutoffs.rs shows nothing until the entry that the
cut-off names is stored, but already counts all earlier entries as valid. No copy of that entry is left.
"""

import sys
import time

from driver import (
    Node,
    ShapedProxy,
    link_device,
    make_text,
    poll_until,
    recover_device,
    report_failures,
    wait_until,
)

TEXTS = {f"post {index}" for index in range(5)}

relay = Node("relay", flags=["--relay"])
phone = Node("phone", relay)
phrase = phone.get_phrase()
laptop = link_device("laptop", phone, relay)
laptop_id = laptop.get_device_id()
for text in sorted(TEXTS):
    laptop.publish(text)
wait_until(
    lambda: TEXTS <= relay.get_texts() & laptop.get_stored_elsewhere_texts(),
    "the relay stores the posts",
)
for node in (phone, laptop):
    node.stop()
phone.start()
laptop.start(phone)
large_texts = {make_text(100_000) for _ in range(3)}
for text in large_texts:
    laptop.publish(text)
wait_until(lambda: large_texts <= phone.get_texts(), "the phone gets the large posts")
laptop.kill()
phone.call("DELETE", f"/v1/devices/{laptop_id}")


def get_root_length(node: Node) -> int:
    return next(
        log["length"]
        for log in node.list_all("logs", author=phone.user_id)
        if log["kind"] == "root"
    )


phone.add_peer(ShapedProxy(relay, 256, 0.1))
wait_until(
    lambda: get_root_length(relay) == get_root_length(phone), "the relay stores the revocation"
)
if "--control" in sys.argv:
    wait_until(lambda: large_texts <= relay.get_texts(), "the relay stores the large posts")
phone.kill()
time.sleep(2)
replacement = recover_device("replacement", phrase, relay)
follower = Node("follower", relay)
follower.follow(phone)


def count_hidden_posts() -> int:
    if entry_ids := [
        entry["entry_id"] for entry in replacement.call("GET", "/v1/late-entries")["entries"]
    ]:
        replacement.call("POST", "/v1/late-entries/keep", {"entry_ids": entry_ids})
    return sum(len(TEXTS - node.get_texts()) for node in (replacement, follower))


poll_until(lambda: count_hidden_posts() == 0, 60)
print(
    "shown posts:",
    {node.name: len(TEXTS & node.get_texts()) for node in (relay, replacement, follower)},
)
report_failures(
    "confirmed posts that the replacement and the follower hide, of 10", count_hidden_posts()
)
