"""Steps: three relays pin each other, and none sets public_address. The first lists the hub by its IP address, and the
second by its host name. The round trip between the first and the second is 0.1 s. A phone uses the first relay. The hub
starts last. Nobody writes anything, and there is no fault.

Expected (B7): the idle phone receives only keepalives, because nothing changes.
Got: it receives relay infos at the rate of the relays' round trip without end, and commits each to its store. With
--control both relays dial the hub by its IP address.

Cause (by reading): Engine::apply_relay_info in crates/shardfeed-node/src/engine/relay_info.rs
replaces the hub's addresses with those that a sibling lists, and Engine::compile_relay_info publishes them as if the hub had
announced them. When the infos of the first and the second relay cross, the two swap addresses forever, and
Engine::publish_relay_info sends every change on every link.
"""

import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from driver import Node, ShapedProxy, report_figure

NETWORK_COUNT = 4
ROUND_TRIP_S = 0.1
MAX_IDLE_BYTES = 2_000


def read_counters(phone: Node) -> tuple[int, int]:
    """Returns the bytes that phone has received, and those that its process has written to disk."""
    written_bytes = int(
        Path(f"/proc/{phone.process.pid}/io").read_text().split("write_bytes: ")[1].split()[0]
    )
    return sum(peer["bytes_received"] for peer in phone.get_status()["peers"]), written_bytes


def measure_idle_bytes(index: int) -> int:
    hub, first, second = (
        Node(f"{name}{index}", flags=["--relay"]) for name in ("hub", "first", "second")
    )
    phone = Node(f"phone{index}", first)
    hub_key = re.search(r"([0-9a-f]{64})@", hub.log_path.read_text()).group(1)
    hub.stop()
    first.add_peer(ShapedProxy(second, 10_000, ROUND_TRIP_S))
    second.add_peer(ShapedProxy(first, 10_000, ROUND_TRIP_S))
    host = "127.0.0.1" if "--control" in sys.argv else "localhost"
    first.call("POST", "/v1/peers", {"address": f"{hub_key}@{hub.address}"})
    second.call(
        "POST", "/v1/peers", {"address": f"{hub_key}@{hub.address.replace('127.0.0.1', host)}"}
    )
    time.sleep(5)
    hub.start(first, second)
    time.sleep(10)
    before = read_counters(phone)
    time.sleep(20)
    received_bytes, written_bytes = (
        end - start for start, end in zip(before, read_counters(phone))
    )
    print(
        f"network {index}: the phone received {received_bytes} bytes and wrote {written_bytes} bytes to disk"
    )
    return received_bytes


idle_bytes = max(ThreadPoolExecutor(NETWORK_COUNT).map(measure_idle_bytes, range(NETWORK_COUNT)))
report_figure(
    "most bytes that an idle phone received in 20 s", idle_bytes, idle_bytes <= MAX_IDLE_BYTES
)
