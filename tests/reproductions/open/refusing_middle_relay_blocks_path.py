"""Steps: three relays that pin each other form a chain: first - middle - last. An author uses the first and a follower
the last. The middle relay has a store_bytes_max of 4 MiB. The author writes 60 posts of 100 kB, so the middle relay
evicts the author, and then one short post. In a second network the middle relay has admitted_only set instead, and
the author writes only the short post.

Expected (B4, DEL1, STO3): the short post reaches the follower within 60 s. The follower and its relay have no limit,
and a relay "still forwards" the entries that it does not store.
Got: it never arrives, and the follower reports synced. With --control the middle relay has no limit.

Cause (by reading): in crates/shardfeed-sync/src/router/refusal.rs, Router::update_join_request asks other relays to
join a refused channel only while one of the refusing relay's own devices declares it. The last relay stores the topic,
so neither its devices nor the relay itself declare a channel (Router::get_upward_report in router/uplink.rs ignores a
parent relay's refusal), and the sessions of the two outer relays end at the middle one.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from driver import Node, poll_until, report_failures

LIMIT_NAMES = ("author_bytes_max", "author_log_count_max", "store_bytes_max")
SETTINGS = {"store_bytes_max": 4 << 20, "admitted_only": True}


def is_post_undelivered(setting: str) -> bool:
    first, middle, last = (
        Node(f"{name}_{setting}", flags=["--relay"]) for name in ("first", "middle", "last")
    )
    if "--control" not in sys.argv:
        limits = middle.call("GET", "/v1/storage")
        middle.call(
            "PUT",
            "/v1/storage",
            {**{name: limits[name] for name in LIMIT_NAMES}, setting: SETTINGS[setting]},
        )
    for relay in (first, last):
        relay.add_peer(middle)
        middle.add_peer(relay)
    author, follower = Node(f"author_{setting}", first), Node(f"follower_{setting}", last)
    follower.follow(author)
    if setting == "store_bytes_max":
        author.publish_large_texts(60)
    time.sleep(10)
    author.publish("post")

    def has_post() -> bool:
        entries = follower.call("GET", "/v1/timeline?limit=1")["entries"]
        return any(entry["content"].get("text") == "post" for entry in entries)

    is_delivered = poll_until(has_post, 90)
    print(f"{setting}: delivered: {is_delivered}, follower synced: {follower.is_synced()}")
    return not is_delivered


failure_count = sum(ThreadPoolExecutor(len(SETTINGS)).map(is_post_undelivered, SETTINGS))
report_failures(f"posts undelivered after 90 s, of {len(SETTINGS)}", failure_count)
