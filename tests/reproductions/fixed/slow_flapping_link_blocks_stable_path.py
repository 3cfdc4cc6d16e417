"""Steps: as flapping_link_blocks_stable_path, but the phone's direct link to the relay is slow and is reset 12 s after each
connection. The phone also has a stable, fast path through a neighbour. The phone and a friend each write a post and a
group message: 60 kB each at 32 kbit/s, or 15 kB each at 8 kbit/s. With --control the direct link is down.

Expected (B4, DEL1): all entries arrive within 60 s through the neighbour. The control takes 4 s.
Got: 7 of 8 entries are missing after 90 s. 2 of 2 runs. fc745e9 fails too.
Cause (by reading): FlapDamper::remove_link in crates/shardfeed-sync/src/router/topology/flaps.rs counts only links that
close within STABLE_LIFETIME (10 s), whether or not they completed a transfer, so each connection becomes the parent.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from driver import (
    Node,
    ShapedProxy,
    create_group,
    make_text,
    poll_until,
    report_failures,
    shut_down,
)

CONNECTION_LIFETIME_S = 12
# (rate_kbit_s, round_trip_s, text_length)
CASES = ((32, 0.6, 60_000), (8, 0.6, 15_000))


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
    rate_kbit_s, round_trip_s, text_length = CASES[index]
    relay = Node(f"relay{index}", flags=["--relay"])
    friend, neighbour = Node(f"friend{index}", relay), Node(f"neighbour{index}", relay)
    proxy = FlappingProxy(relay, rate_kbit_s=1000, round_trip_s=0.1)
    phone = Node(f"phone{index}", proxy, neighbour)
    phone.follow(friend)
    friend.follow(phone)
    group_id = create_group(friend, phone)
    time.sleep(11)
    proxy.is_flapping, proxy.rate_bytes_s, proxy.one_way_delay_s = (
        True,
        rate_kbit_s * 125,
        round_trip_s / 2,
    )
    proxy.disable()
    proxy.enabled = "--control" not in sys.argv
    time.sleep(5)
    descriptions = {}
    for node in (phone, friend):
        for kind, target in (("post", {}), ("message", {"group_id": group_id})):
            text = make_text(text_length)
            node.publish(text, **target)
            descriptions[text] = f"{node.name} {kind}"

    def list_missing() -> list[str]:
        time.sleep(0.5)
        return sorted(
            descriptions[text]
            for text in descriptions.keys() - (phone.get_texts() & friend.get_texts())
        )

    start = time.monotonic()
    poll_until(lambda: not list_missing(), 90)
    missing = list_missing()
    print(f"{CASES[index]}: after {time.monotonic() - start:.0f} s: missing {missing}")
    return len(missing)


failure_count = sum(
    ThreadPoolExecutor(len(CASES)).map(count_undelivered_entries, range(len(CASES)))
)
report_failures(f"entries undelivered after 90 s, of {4 * len(CASES)}", failure_count)
