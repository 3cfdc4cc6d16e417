"""Steps: a phone has two paths to its relay: a direct link with a round trip of 0.6 s, and a stable LAN link to a
neighbour that uses the same relay. The direct link starts to flap: each connection is reset 1.5 s after it opens, which
is after the handshake and before the session has synced. The phone and a friend on the relay then each write one short
post and one short group message.

Expected (B4, DEL1): all 4 entries arrive within 60 s, because phone - neighbour - relay - friend stays connected.
Got: the entries do not cross the stable path for as long as the direct link flaps, and the phone reports its LAN link
as synced. With --control the direct link is down instead, and everything arrives within about 10 s.

Cause (by reading): the choice of a parent has no flap damping. In crates/shardfeed-sync/src/router/topology/mod.rs,
Topology::attach_parent adopts a relay as soon as its route arrives, and Topology::remove_link sets failover_deadline
8 s ahead at every loss. In crates/shardfeed-node/src/engine/peer.rs, Peer::schedule_redial resets the backoff after
any link that outlived the last delay. The next connection therefore always precedes failover_deadline.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from driver import Node, ShapedProxy, create_group, poll_until, report_failures, shut_down

NETWORK_COUNT = 3
CONNECTION_LIFETIME_S = 1.5
TEXTS = {"phone post", "phone message", "friend post", "friend message"}


class FlappingProxy(ShapedProxy):
    """Resets each new connection after CONNECTION_LIFETIME_S while is_flapping is set."""

    is_flapping = False

    def copy_stream(self, source, destination) -> None:
        if self.is_flapping:
            timer = threading.Timer(CONNECTION_LIFETIME_S, shut_down, [destination])
            timer.daemon = True
            timer.start()
        super().copy_stream(source, destination)


def count_undelivered_entries(index: int) -> int:
    relay = Node(f"relay{index}", flags=["--relay"])
    friend, neighbour = Node(f"friend{index}", relay), Node(f"neighbour{index}", relay)
    proxy = FlappingProxy(relay, rate_kbit_s=1000, round_trip_s=0.6)
    phone = Node(f"phone{index}", proxy, neighbour)
    phone.follow(friend)
    friend.follow(phone)
    group_id = create_group(friend, phone)
    time.sleep(5)
    proxy.is_flapping = True
    proxy.disable()
    proxy.enabled = "--control" not in sys.argv
    time.sleep(5)
    for name, node in (("phone", phone), ("friend", friend)):
        node.publish(f"{name} post")
        node.publish(f"{name} message", group_id=group_id)
    start = time.monotonic()
    poll_until(lambda: TEXTS <= phone.get_texts() & friend.get_texts(), 90)
    missing_texts = TEXTS - (phone.get_texts() & friend.get_texts())
    print(
        f"after {time.monotonic() - start:.0f} s: missing {sorted(missing_texts)}, synced: {phone.is_synced()}"
    )
    return len(missing_texts)


failure_count = sum(
    ThreadPoolExecutor(NETWORK_COUNT).map(count_undelivered_entries, range(NETWORK_COUNT))
)
report_failures(f"entries undelivered after 90 s, of {NETWORK_COUNT * len(TEXTS)}", failure_count)
