"""Steps: an author and two readers each link to a phone without limits. Both readers run with
--max-forward-mib-per-hour 0 and also link to each other, as on a LAN. The author writes a group message to each.
There are NETWORK_COUNT networks, because the tree depends on random ids. --control leaves out the readers' mutual link.

Expected (B4, DEL1): every message arrives within 60 s. No metered phone has to forward anything.
Got: 4 messages in 16 networks are missing after 75 s, in each of 2 runs, and all links report synced. fc745e9 fails too.
Cause (by reading): Tree::get_avoidance_cost in crates/shardfeed-sync/src/router/topology/tree.rs charges a fallback
edge by the child's rank. If one reader is the root, the other attaches to it directly whenever its rank is below the
forwarder's. The forwarder cannot share that edge, so the non-forwarding root lies between them.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from driver import Node, create_group, poll_until, report_failures

NETWORK_COUNT = 16
LIMIT_FLAGS = ["--max-forward-mib-per-hour", "0"]


def create_network(index: int) -> tuple[Node, list[Node], tuple[str, str]]:
    """Returns (author, readers, group_ids)."""
    forwarder = Node(f"forwarder{index}")
    author = Node(f"author{index}", forwarder)
    readers = [Node(f"{name}{index}", forwarder, flags=LIMIT_FLAGS) for name in ("first", "second")]
    group_ids = create_group(author, readers[0]), create_group(author, readers[1])
    if "--control" not in sys.argv:
        readers[0].add_peer(readers[1])
    return author, readers, group_ids


def list_waiting_readers() -> list[Node]:
    time.sleep(1)
    return [
        reader
        for _, readers, _ in networks
        for reader in readers
        if "message" not in reader.get_texts()
    ]


networks = list(ThreadPoolExecutor(8).map(create_network, range(NETWORK_COUNT)))
time.sleep(10)
for author, _, group_ids in networks:
    for group_id in group_ids:
        author.publish("message", group_id=group_id)
poll_until(lambda: not list_waiting_readers(), 75)
readers = list_waiting_readers()
print(
    "all links synced:",
    [all(peer["synced"] for peer in reader.get_status()["peers"]) for reader in readers],
)
report_failures(f"messages undelivered after 75 s, in {NETWORK_COUNT} networks", len(readers))
