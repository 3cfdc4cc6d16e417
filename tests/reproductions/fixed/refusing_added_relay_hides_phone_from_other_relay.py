"""Steps: a phone has added an admitted_only relay that does not admit it. A second, open relay dials the phone, and a neighbour
has added that one. The phone and the neighbour follow each other and post. With --control the first relay is open.

Expected (B4, DEL1): both posts arrive within 60 s.
Got: neither has arrived after 75 s.
Cause: not found. The phone probably declares its topics only to its added relay (router/refusal.rs, router/pseudonym.rs).
"""

import sys
import time

from driver import Node, poll_until, report_failures

added, other = Node("added", flags=["--relay"]), Node("other", flags=["--relay"])
phone, neighbour = Node("phone"), Node("neighbour")
if "--control" not in sys.argv:
    added.call("PUT", "/v1/storage", {"admitted_only": True})
phone.follow(neighbour)
neighbour.follow(phone)
phone.add_peer(added)
neighbour.add_peer(other)
other.add_peer(phone)
time.sleep(2)
for node in (phone, neighbour):
    node.publish(node.name)


def count_missing_posts() -> int:
    return sum(len({"phone", "neighbour"} - node.get_texts()) for node in (phone, neighbour))


poll_until(lambda: count_missing_posts() == 0, 75)
report_failures("missing posts, of 2", count_missing_posts())
