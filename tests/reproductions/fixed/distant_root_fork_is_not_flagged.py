"""Steps: an author links a device, and the first follower gets that root entry. The author's disk is rolled back, the
author appends 40 other root entries, and the second follower gets that head. The author goes offline, and the two
followers connect. --control appends 10 root entries instead of 40.

Expected: both followers flag the fork of the root within 60 s (B2, ORD2).
Got: both report that they are synced, and neither flags a fork.
Cause: by reading, compare_root_head in crates/shardfeed-store/src/replica/root_displaced.rs finds no ancestor beyond
RECENT_ENTRY_COUNT, stores a displaced head that no API call lists, and lets the later head replace it.
"""

import os
import sys
import urllib.error

from driver import Node, poll_until, report_failures, require, wait_until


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


author = Node("author")
followers = [Node("first_follower"), Node("second_follower")]
for follower in followers:
    follower.follow(author, purposes=["posts"])
author.publish("post")
root_id = next(log["log_id"] for log in author.list_all("logs") if log["kind"] == "root")
append_root_entries(author, 1)
author.stop()
snapshot = author.read_files()
for follower, entry_count in zip(followers, (1, 10 if "--control" in sys.argv else 40)):
    for path in author.directory.glob("store.sqlite*"):
        path.write_bytes(snapshot.get(path, b""))
    author.start()
    append_root_entries(author, entry_count)
    author.add_peer(follower)
    wait_until(
        lambda follower=follower: "post" in follower.get_texts() and follower.is_synced(),
        f"{follower.name} syncs",
    )
    author.stop()
    follower.stop()

followers[0].start()
followers[1].start(followers[0])


def count_unflagged() -> int:
    return sum(
        all(fork["log_id"] != root_id for fork in node.list_all("forks")) for node in followers
    )


poll_until(lambda: count_unflagged() == 0, 65)
print("synced:", [node.is_synced() for node in followers])
report_failures("followers that do not flag the fork, of 2", count_unflagged())
