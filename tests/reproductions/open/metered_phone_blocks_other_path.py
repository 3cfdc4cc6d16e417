"""Steps: an author and a reader are connected through a phone without limits: author - forwarder - reader. Both also
link to a fourth phone, which runs with --max-forward-mib-per-hour 0. The author writes a post and a group message.
There are NETWORK_COUNT independent networks, because the spanning tree depends on random ids.

Expected (B4, DEL1): both entries arrive within 60 s in every network, through the forwarder.
Got: in about a third of the networks neither ever arrives, and every link reports synced. With --control the fourth
phone has no limit.

Cause (by reading): a node that does not forward still takes part in the spanning tree. Tree::set_transit in
crates/shardfeed-sync/src/router/topology/tree.rs is called only for stripes, not for ForwardingMeter. If the metered
phone has the lowest root id, both ends attach to it, and as the root it answers their probes (Router::handle_open in
router/splice.rs), so they never try another parent.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from driver import Node, create_group, poll_until, report_failures

NETWORK_COUNT = 20
TEXTS = {"post", "message"}


def create_network(index: int) -> tuple[Node, Node, str]:
    """Returns (author, reader, group_id)."""
    metered = Node(
        f"metered{index}",
        flags=[] if "--control" in sys.argv else ["--max-forward-mib-per-hour", "0"],
    )
    forwarder = Node(f"forwarder{index}")
    author, reader = Node(f"author{index}", forwarder), Node(f"reader{index}", forwarder)
    group_id = create_group(author, reader)
    reader.follow(author)
    author.add_peer(metered)
    reader.add_peer(metered)
    return author, reader, group_id


def list_waiting_readers() -> list[Node]:
    time.sleep(1)
    return [reader for _, reader, _ in networks if not TEXTS <= reader.get_texts()]


networks = list(ThreadPoolExecutor(5).map(create_network, range(NETWORK_COUNT)))
time.sleep(10)
for author, _, group_id in networks:
    author.publish("post")
    author.publish("message", group_id=group_id)
poll_until(lambda: not list_waiting_readers(), 90)
readers = list_waiting_readers()
print(
    "all links synced:",
    [all(peer["synced"] for peer in reader.get_status()["peers"]) for reader in readers],
)
report_failures(f"networks with undelivered entries after 90 s, of {NETWORK_COUNT}", len(readers))
