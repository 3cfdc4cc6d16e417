"""Steps: an author publishes post 2, and the relay stores it. The author's disk is rolled back to post 1. Still
offline, the author publishes a draft, which also gets sequence 2, and deletes that draft. It then reconnects. With
--control the draft is not deleted.

Expected: the fork is flagged and GET /v1/forks/LOG_ID/entries lists post 2 on both nodes, because nobody deleted it
(DUR3, B1, ORD3; batches.md: entries on a branch are never erased).
Got: the deletion of the draft erases post 2 on the relay. No disk holds its text any more.
Cause, by reading: a Tombstone names only log_id and sequence. Its proof is imported before the run that proves the
fork, and erase_target in crates/shardfeed-store/src/replica/tombstones.rs erases whichever entry has that sequence.
"""

import sys

from driver import Node, poll_until, report_failures, require, wait_until

TEXT = "post 2, which nobody deletes"

relay = Node("relay", flags=["--relay"])
author = Node("author", relay)
log_id = author.publish("post 1")["log_id"]
author.stop()
snapshot = author.read_files()
author.start(relay)
author.publish(TEXT)
wait_until(lambda: TEXT in author.get_stored_elsewhere_texts(), "post 2 is stored elsewhere")
author.stop()
for path in author.directory.glob("store.sqlite*"):
    path.write_bytes(snapshot.get(path, b""))
author.start()
draft = author.publish("draft")
require(draft["log_id"] == log_id, "precondition failed: the author started a new log")
if "--control" not in sys.argv:
    author.call("DELETE", f"/v1/entries/{draft['entry_id']}")
author.add_peer(relay)
nodes = (author, relay)
wait_until(lambda: all(node.list_all("forks") for node in nodes), "both nodes flag the fork")


def is_post_listed(node: Node) -> bool:
    entries = node.call("GET", f"/v1/forks/{log_id}/entries")["entries"]
    return any(entry["content"].get("text") == TEXT for entry in entries)


poll_until(lambda: all(map(is_post_listed, nodes)), 60)
for node in nodes:
    print(
        f"{node.name}: listed {is_post_listed(node)}, on disk {node.has_bytes_on_disk(TEXT.encode())}"
    )
report_failures(
    "nodes that list post 2 on no branch, of 2", sum(not is_post_listed(node) for node in nodes)
)
