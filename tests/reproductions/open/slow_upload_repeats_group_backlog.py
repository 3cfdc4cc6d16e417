"""Steps: five members of a group without a mirror use one relay. One member's link has 64 kbit/s and a round trip of
0.3 s. That member writes 150 messages of 1 kB while offline and reconnects. The membership does not change.

Expected (B4, DEL1): the others have all messages within 60 s. The link carries them in 19 s.
Got: it takes about 90 s, and the link carries the backlog almost five times. With --control the member stays online
while it writes, over the same link, and it takes about 22 s.

Cause (from the relay's trace, and by reading): the relay requests a delta as soon as the member reports its new digest,
while the member also sends the same writes as backlog updates (GroupSubscriber::republish_writes in
crates/shardfeed-sync/src/subscriber/group.rs). Channel::remove_ended_deltas in router/channel/delta.rs fails the delta
after 20 s although it is still arriving. Repair rounds (router/channel/repair.rs) then open further circuits every 5 s,
which queue behind the discarded delta and each other, and each member pulls its own copy.
"""

import sys
import time

from driver import Node, ShapedProxy, create_group, make_text, poll_until, report_figure, wait_until

MESSAGE_COUNT, MESSAGE_BYTES, RATE_KBIT_S = 150, 1000, 64

relay = Node("relay", flags=["--relay"])
proxy = ShapedProxy(relay, RATE_KBIT_S, round_trip_s=0.3)
author = Node("author", proxy)
readers = [Node(f"reader{index}", relay) for index in range(4)]
group_id = create_group(*readers, author)
author.publish("first", group_id=group_id)
wait_until(
    lambda: all("first" in reader.get_texts() for reader in readers), "the first message arrives"
)
time.sleep(5)

is_offline = "--control" not in sys.argv
if is_offline:
    proxy.disable()
    time.sleep(1)
proxy.take_byte_count()
texts = {make_text(MESSAGE_BYTES) for _ in range(MESSAGE_COUNT)}
for text in texts:
    author.publish(text, group_id=group_id)
if is_offline:
    time.sleep(5)
    proxy.enabled = True


def is_delivered() -> bool:
    time.sleep(1)
    return all(texts <= reader.get_texts() for reader in readers)


start = time.monotonic()
poll_until(is_delivered, 130)
delay_s = round(time.monotonic() - start)
print(
    f"bytes on the link per byte of backlog: {proxy.take_byte_count() / MESSAGE_COUNT / MESSAGE_BYTES:.1f}"
)
report_figure("seconds until all members had the backlog, at most 130", delay_s, delay_s <= 60)
