"""Steps: under release 0.3.0, a follower flags the fork of a root and then narrows its follow, which clears the flag in that
release. All nodes are upgraded and stay connected for 60 s. With --control the follow is narrowed after the upgrade.

Expected (B2, ORD2): the follower, which still subscribes to the root, lists the fork, as its relay does.
Got: it never does again.
Cause: by reading, the fork marker has stayed, so fingerprints are equal and no peer sends the proof. The migration in
crates/shardfeed-store/src/migration.rs does not restore the flag of a stored root fork marker. A rebuild of the same store does.
Needs SHARDFEED_BINARY_0_3_0.
"""

import os
import sys

from driver import Node, get_binary, link_device, poll_until, report_failures, wait_until

current_binary = get_binary("shardfeed")
os.environ["SHARDFEED_BINARY"] = os.environ["SHARDFEED_BINARY_0_3_0"]
relay = Node("relay", flags=["--relay"])
author, follower = Node("author", relay), Node("follower", relay)
follower.follow(author)
author.publish("post")
wait_until(lambda: "post" in follower.get_texts(), "the follower lists the post")
root_id = next(log["log_id"] for log in author.list_all("logs") if log["kind"] == "root")
author.stop()
snapshot = author.read_files()
author.start(relay)
link_device("laptop", author, relay)
author.stop()
for path in author.directory.glob("store.sqlite*"):
    path.write_bytes(snapshot.get(path, b""))
author.start()
link_device("tablet", author, author)
author.add_peer(relay)


def is_root_flagged(node: Node) -> bool:
    return any(fork["log_id"] == root_id for fork in node.list_all("forks"))


wait_until(lambda: is_root_flagged(follower), "the follower flags the root")
if "--control" not in sys.argv:
    follower.follow(author, purposes=["posts"])
for node in (follower, author, relay):
    node.stop()
    node.binary = current_binary
relay.start()
for node in (follower, author):
    node.start(relay)
if "--control" in sys.argv:
    follower.follow(author, purposes=["posts"])
is_flagged = poll_until(lambda: is_root_flagged(follower), 60)
print(f"flagged on the relay: {is_root_flagged(relay)}, on the follower: {is_flagged}")
report_failures("root forks that the follower no longer lists, of 1", int(not is_flagged))
