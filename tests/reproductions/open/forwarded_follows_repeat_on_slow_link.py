"""Steps: a relay holds 80 posts of 400 bytes from each of 28 authors. A reader follows them all and reaches the relay only
through a neighbour that follows nobody. The neighbour's link to the relay has 256 kbit/s and a round trip of 0.2 s. There
are READER_COUNT readers, each with its own neighbour and link. There is no fault.

Expected (B4, DEL1): each reader has all posts within 60 s. The link carries their 1.2 MB in 38 s.
Got: it takes about 80 s, because the link carries 2.3 MB. With --control each reader uses the same slow link itself,
and it takes 44 s.

Cause (by reading, not traced): the relay repairs all 28 channels at once, so each circuit is slow. Channel::is_round_due in
crates/shardfeed-sync/src/router/channel/repair.rs ends a round after at most 16 s and opens another circuit, and
TopicLocks::handle_timeout in session/locks.rs lets it pull the same entries, because the first delivered too little.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from driver import Node, ShapedProxy, make_text, poll_until, report_figure, wait_until

AUTHOR_COUNT, POST_COUNT, RATE_KBIT_S = 28, 80, 256
READER_COUNT = 4

relay = Node("relay", flags=["--relay"])
readers = [Node(f"reader{index}") for index in range(READER_COUNT)]
for index in range(AUTHOR_COUNT):
    author = Node(f"author{index}", relay)
    entries = [{"purpose": "posts", "content": {"text": make_text(400)}} for _ in range(POST_COUNT)]
    author.call("POST", "/v1/entries/batch", {"entries": entries})
    wait_until(
        lambda author=author: author.count_stored_elsewhere() == POST_COUNT,
        "the relay confirms the posts",
    )
    author.kill()
    for reader in readers:
        reader.follow(author)


def measure_delay(reader: Node) -> int:
    def is_delivered() -> bool:
        time.sleep(2)
        return len(reader.get_texts()) == AUTHOR_COUNT * POST_COUNT

    proxy = ShapedProxy(relay, RATE_KBIT_S, round_trip_s=0.2)
    reader.add_peer(
        proxy if "--control" in sys.argv else Node(f"neighbour_of_{reader.name}", proxy)
    )
    start = time.monotonic()
    poll_until(is_delivered, 140)
    delay_s = round(time.monotonic() - start)
    print(
        f"{reader.name}: {len(reader.get_texts())} posts after {delay_s} s and {proxy.take_byte_count()} bytes"
    )
    return delay_s


max_delay_s = max(ThreadPoolExecutor(READER_COUNT).map(measure_delay, readers))
report_figure(
    "seconds until all readers had all posts, at most 140", max_delay_s, max_delay_s <= 60
)
