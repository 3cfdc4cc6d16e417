"""Steps: two relays pin each other over a link with a round trip of 0.6 s. A group without a mirror has a quiet member on
the first relay and two members on the second. The link is down for 4 s, in which the quiet member writes one short
message. After it is back, a member on the second relay writes a short message every 0.5 s. There are NETWORK_COUNT
such networks, because the result depends on which relay is the parent. One more network has a single relay: the quiet
member passes its message over a LAN to another member and goes offline, and that member then reconnects to the relay over a
link with the same round trip.

Expected (B4): the quiet member's message reaches the others within 60 s. The 10 Mbit/s link is almost idle.
Got: in the last network and about half of the others it does not arrive for as long as the conversation lasts, although the quiet member
gets every new message. It arrives about 4 s after the conversation stops. With --control a message is written every 2 s.

Cause (by reading; the relays' traces show no delta and no repair): Channel::compare_with_head in
crates/shardfeed-sync/src/router/channel/head.rs compares a port's digest only while the port has acknowledged every update
and has the head's version. If updates are less than a round trip apart, one is always in flight, so that never holds.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from driver import Node, ShapedProxy, create_group, report_failures

NETWORK_COUNT = 8
ROUND_TRIP_S = 0.6
MESSAGE_INTERVAL_S = 2 if "--control" in sys.argv else 0.5
TIMEOUT_S = 90


def is_message_undelivered(quiet: Node, writer: Node, reader: Node, group_id: str) -> bool:
    """Makes writer publish until reader has the message of quiet, or for TIMEOUT_S."""
    start = time.monotonic()
    for message_index in range(int(TIMEOUT_S / MESSAGE_INTERVAL_S)):
        time.sleep(max(0, start + message_index * MESSAGE_INTERVAL_S - time.monotonic()))
        writer.publish(f"message {message_index}", group_id=group_id)
        if reader.get_texts(author=quiet.user_id):
            return False
    print(f"{reader.name}: undelivered, synced: {reader.is_synced()}")
    return True


def publish_during_outage(quiet: Node, group_id: str, proxies: list[ShapedProxy]) -> None:
    time.sleep(5)
    for proxy in proxies:
        proxy.disable()
    time.sleep(1)
    quiet.publish("written during the outage", group_id=group_id)
    time.sleep(3)
    for proxy in proxies:
        proxy.enabled = True


def run_two_relays(index: int) -> bool:
    first, second = (Node(f"{name}{index}", flags=["--relay"]) for name in ("first", "second"))
    proxies = [ShapedProxy(relay, 10_000, ROUND_TRIP_S) for relay in (first, second)]
    first.add_peer(proxies[1])
    second.add_peer(proxies[0])
    quiet, writer, reader = (
        Node(f"quiet{index}", first),
        Node(f"writer{index}", second),
        Node(f"reader{index}", second),
    )
    group_id = create_group(writer, reader, quiet)
    publish_during_outage(quiet, group_id, proxies)
    return is_message_undelivered(quiet, writer, reader, group_id)


def run_one_relay() -> bool:
    relay = Node("relay", flags=["--relay"])
    proxy = ShapedProxy(relay, 10_000, ROUND_TRIP_S)
    neighbour = Node("neighbour", proxy)
    quiet, writer, reader = Node("quiet", neighbour), Node("writer", relay), Node("reader", relay)
    group_id = create_group(writer, reader, neighbour, quiet)
    publish_during_outage(quiet, group_id, [proxy])
    quiet.kill()
    return is_message_undelivered(quiet, writer, reader, group_id)


executor = ThreadPoolExecutor(NETWORK_COUNT + 1)
futures = [executor.submit(run_two_relays, index) for index in range(NETWORK_COUNT)] + [
    executor.submit(run_one_relay)
]
report_failures(
    f"messages undelivered after {TIMEOUT_S} s, of {len(futures)}",
    sum(future.result() for future in futures),
)
