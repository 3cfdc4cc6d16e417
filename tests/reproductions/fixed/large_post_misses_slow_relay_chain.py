"""Steps: an author and a follower are connected through four relays. Each of the five links has 64 kbit/s and a round
trip of 0.3 s. The author publishes one post of 120 kB. With --control, it publishes 24 posts of 5 kB.

Expected: it arrives within 60 s, because each link carries it in 15 s (B4, DEL1).
Got: it takes 79 s, and each link is idle for four fifths of that (3 of 3 runs; the control passes 2 of 2, in 20 s).
One batch of 300 posts of 500 bytes took 60 s.
Cause: a relay serves a batch only after it has received and committed all of it
(crates/shardfeed-store/src/replica/import.rs, import_batch), so the times of the hops add up (inferred from the
timing, not traced).
"""

import sys
import time

from driver import Node, ShapedProxy, make_text, report_figure, wait_until

is_control = "--control" in sys.argv
relay = Node("relay0", flags=["--relay"])
author = Node("author", ShapedProxy(relay, 64, 0.3))
for index in range(1, 4):
    relay = Node(f"relay{index}", ShapedProxy(relay, 64, 0.3), flags=["--relay"])
reader = Node("reader", ShapedProxy(relay, 64, 0.3))
reader.follow(author)
author.publish("first")
wait_until(reader.get_texts, "the first post arrives")
time.sleep(10)
post_count = 24 if is_control else 1
start = time.monotonic()
for _ in range(post_count):
    author.publish(make_text(120_000 // post_count))
    time.sleep(0.7)
wait_until(lambda: len(reader.get_texts()) == post_count + 1, "all posts arrive", 180)
delay_s = time.monotonic() - start
report_figure("seconds until 120 kB arrive", round(delay_s), delay_s <= 60)
