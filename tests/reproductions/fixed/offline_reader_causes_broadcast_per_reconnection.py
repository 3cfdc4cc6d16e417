"""Steps: without a relay, 12 authors reach their only follower through a phone. The follower keeps a public photo of each. The authors'
links drop 3 times while the follower is online, and 3 times while it is offline. Nothing is written. Proxies count the bytes of two other
neighbours of that phone, which follow nobody. The lower count is used, because one may be the root of the tree. With --control the
follower stays online.

Expected (B7, "exchanges must stay proportional to what changed"): an offline follower adds no traffic for uninvolved devices.
Got: each reconnection of each author costs every device of the network about 50 bytes, so a mass return is quadratic. d3eb3b1 adds none.
Cause, by reading: Engine::start_comparison in crates/shardfeed-node/src/engine/files/comparisons.rs (71294e8) broadcasts ReaderInventory
after the 1st, 2nd, 4th... failure, and handle_new_paths resets that count on each new link.
"""

import os
import sys
import time

from driver import Node, Proxy, report_figure, wait_until

AUTHOR_COUNT = 12
DROP_COUNT = 3
EXTRA_BYTES_MAX = 25

phone = Node("phone")
author_proxies = [Proxy(phone) for _ in range(AUTHOR_COUNT)]
authors = [Node(f"author{index}", proxy) for index, proxy in enumerate(author_proxies)]
neighbour_proxies = [Proxy(phone) for _ in range(2)]
neighbours = [Node(f"neighbour{index}", proxy) for index, proxy in enumerate(neighbour_proxies)]
follower = Node("follower", phone)
for author in authors:
    follower.follow(author)
    author.publish_file(b"data" + os.urandom(20_000))
for author in authors:
    wait_until(lambda node=author: node.count_stored_elsewhere() == 1, "the photo is confirmed")


def measure_reconnections() -> float:
    """Returns the bytes of an uninvolved device per reconnection of an author."""
    time.sleep(8)
    for proxy in neighbour_proxies:
        proxy.take_byte_count()
    for _ in range(DROP_COUNT):
        for proxy in author_proxies:
            proxy.disable()
            proxy.enabled = True
        time.sleep(13)
    byte_counts = [proxy.take_byte_count() for proxy in neighbour_proxies]
    print(f"bytes of each neighbour: {byte_counts}")
    return min(byte_counts) / (AUTHOR_COUNT * DROP_COUNT)


online_bytes = measure_reconnections()
if "--control" not in sys.argv:
    follower.stop()
extra_bytes = round(measure_reconnections() - online_bytes)
report_figure("extra bytes per reconnection", extra_bytes, extra_bytes <= EXTRA_BYTES_MAX)
