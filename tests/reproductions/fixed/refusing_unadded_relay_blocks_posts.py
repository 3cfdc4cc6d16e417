"""Steps: a relay has admitted_only set and has admitted nobody. A resident uses it. A visitor, whose own relay is down,
has a link to it without having added it. They follow each other and each write a post. --control leaves out admitted_only.

Expected (B4, DEL1): both posts arrive within 60 s, because a relay forwards the topics that it refuses.
Got: neither arrives in 75 s. 2 of 2 runs. fc745e9 fails too, but listed the shortfall in docs/guarantees.md.
Cause (by reading): Engine::resolve_pseudonyms in crates/shardfeed-node/src/engine/pseudonyms.rs skips refused topics.
The visitor declares the pseudonym and the resident the real topic, and nothing joins the two channels.
"""

import sys
import time

from driver import Node, poll_until, report_failures, wait_until

own_relay, other_relay = (
    Node("own_relay", flags=["--relay"]),
    Node("other_relay", flags=["--relay"]),
)
if "--control" not in sys.argv:
    other_relay.call("PUT", "/v1/storage", {"admitted_only": True})
visitor, resident = Node("visitor", own_relay), Node("resident", other_relay)
wait_until(visitor.is_synced, "the visitor syncs with its relay")
own_relay.kill()
other_relay.add_peer(visitor)
visitor.follow(resident)
resident.follow(visitor)
time.sleep(10)
visitor.publish("visitor post")
resident.publish("resident post")


def count_missing_posts() -> int:
    time.sleep(0.5)
    return ("visitor post" not in resident.get_texts()) + (
        "resident post" not in visitor.get_texts()
    )


poll_until(lambda: count_missing_posts() == 0, 75)
report_failures("posts undelivered after 75 s, of 2", count_missing_posts())
