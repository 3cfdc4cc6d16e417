"""Steps: two followers of release 0.3.0 hold heads of different branches of a root, 40 entries apart, and sync. One
is upgraded, and connects to the upgraded author.

Expected: the undecided head survives the upgrade, so the author and that follower flag the fork.
"""

import os
import urllib.error

from driver import Node, get_binary, poll_until, report_failures, require, wait_until


def append_root_entries(primary: Node, count: int) -> None:
    """Links count devices with random keys. About half of all random values are not valid keys."""
    while count > 0:
        keys = {"signing_key": os.urandom(32).hex(), "encryption_key": os.urandom(32).hex()}
        try:
            primary.call("POST", "/v1/devices", keys)
            count -= 1
        except urllib.error.HTTPError as error:
            require(error.code == 400, f"POST /v1/devices returned status {error.code}")


old_binary = os.environ["SHARDFEED_BINARY_0_3_0"]
author, first, second = (Node(name, binary=old_binary) for name in ("author", "first", "second"))
author.publish("post")
author.stop()
snapshot = author.read_files()
for follower, entry_count in ((first, 1), (second, 40)):
    follower.follow(author, purposes=["posts"])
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
first.add_peer(second)
wait_until(lambda: first.is_synced() and second.is_synced(), "the followers sync")
require(not second.list_all("forks"), "precondition failed: release 0.3.0 flags the fork")
first.stop()
second.stop()

author.binary = second.binary = get_binary("shardfeed")
author.start()
second.start(author)


def count_unflagged() -> int:
    return sum(not node.list_all("forks") for node in (author, second))


poll_until(lambda: count_unflagged() == 0, 60)
report_failures("nodes that do not flag the fork, of 2", count_unflagged())
