"""Steps: an author's root grows to 101 entries. 60 followers each sync once, at 60 different heads. The author goes
offline, and each of them catches up from one up-to-date follower. One new follower syncs from that follower before
this, and another afterwards. With --control the 60 followers catch up from the author.

Expected: the later follower exchanges at most 4 KiB more than the earlier one (B9).
Got: it also fetches the 60 earlier root entries, about 330 bytes each.
Cause: by reading, insert_displaced_head in crates/shardfeed-store/src/replica/root_displaced.rs keeps one replicated
marker per undecided head.
"""

import os
import sys
import time
import urllib.error

from driver import Node, Proxy, report_figure, require, wait_until


def append_root_entries(primary: Node, count: int) -> None:
    """Links count devices with random keys. About half of all random values are not valid keys."""
    for _ in range(100 * count):
        keys = {"signing_key": os.urandom(32).hex(), "encryption_key": os.urandom(32).hex()}
        try:
            primary.call("POST", "/v1/devices", keys)
            count -= 1
        except urllib.error.HTTPError as error:
            require(error.code == 400, f"POST /v1/devices returned status {error.code}")
        if count == 0:
            return
    require(False, "precondition failed: POST /v1/devices accepts no key")


def sync_new_follower(name: str, peer) -> Node:
    follower = Node(name)
    follower.follow(author, purposes=["posts"])
    follower.add_peer(peer)
    wait_until(lambda: "post" in follower.get_texts() and follower.is_synced(), f"{name} syncs")
    return follower


def measure_first_sync(name: str) -> int:
    """Returns the bytes that a new follower exchanges with current_follower."""
    proxy = Proxy(current_follower)
    follower = sync_new_follower(name, proxy)
    time.sleep(2)
    follower.stop()
    return proxy.take_byte_count()


author = Node("author")
author.publish("post")
stale_followers = []
for index in range(60):
    append_root_entries(author, 1)
    stale_followers.append(sync_new_follower(f"stale{index}", author))
    stale_followers[-1].stop()
append_root_entries(author, 40)
current_follower = sync_new_follower("current_follower", author)
earlier_byte_count = measure_first_sync("earlier_follower")
source = author if "--control" in sys.argv else current_follower
if source is not author:
    author.stop()
for follower in stale_followers:
    follower.start(source)
    wait_until(follower.is_synced, f"{follower.name} catches up")
    time.sleep(0.1)
    follower.stop()
later_byte_count = measure_first_sync("later_follower")
print("bytes before:", earlier_byte_count, "after:", later_byte_count)
added_byte_count = later_byte_count - earlier_byte_count
report_figure(
    "bytes added to a new follower's first sync", added_byte_count, added_byte_count <= 4 << 10
)
