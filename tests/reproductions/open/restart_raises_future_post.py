"""Steps: an author whose clock is 620 s ahead publishes a post, and a reader with a correct clock receives it. Another
author then publishes 3 posts. 25 s later the reader restarts. With --control the first author's clock is correct.

Expected: the first post stays the oldest in the reader's timeline: it sorts no later than its arrival (ORD5).
Got: after the restart it is the newest, above the 3 posts that arrived after it.
Cause, by reading: sort_entries in crates/shardfeed-store/src/query/wrong_clocks.rs moves a marked entry to its signed
time, or to the start time, once the signed time is less than TOLERANCE_MS ahead. It takes the passing of time for a
correction of the reader's clock.
"""

import sys
import time

from driver import Node, report_failures, wait_until

fast_author = Node("fast_author", clock_offset_s=0 if "--control" in sys.argv else 620)
other_author = Node("other_author")
reader = Node("reader", fast_author, other_author)
reader.follow(fast_author)
reader.follow(other_author)
fast_author.publish("first")
wait_until(lambda: "first" in reader.get_texts(), "the first post arrives")
for index in range(3):
    time.sleep(1)
    other_author.publish(f"later {index}")
wait_until(lambda: len(reader.get_texts()) == 4, "the later posts arrive")
time.sleep(25)
print("before the restart, oldest first:", reader.list_timeline_texts())
reader.stop()
reader.start(fast_author, other_author)
print("after the restart, oldest first:", reader.list_timeline_texts())
report_failures(
    "later posts that sort before the first one, of 3", reader.list_timeline_texts().index("first")
)
