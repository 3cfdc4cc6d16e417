"""Steps: Bob has 12,000 posts of 400 characters. While 12 users who do not follow him are offline, he replies once to each and writes
25 posts. They then return. With --control he has 3,000 posts.

Expected (DEL6): every reply arrives within 60 s.
Got: about one user in 20 gets none, so repeat the script. On a fast link the first fetch overshoots 2 MiB and reaches 3 MiB (over 5,600 of Bob's oldest posts).
Cause: create_entry_query (crates/shardfeed-node/src/app/social/positions.rs) skips a contact for which is_window_exhausted holds, so the reply waits
for the rest of the hour. The fix of reply_of_prolific_stranger_never_arrives (5a5bebbc) thus depends on how much was in flight.
"""

import sys

from driver import Node, make_text, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
bob, readers = Node("bob", relay), [Node(f"reader{index}", relay) for index in range(12)]


def publish_posts(count: int) -> None:
    entries = [{"purpose": "posts", "content": {"text": make_text(400)}} for _ in range(count)]
    bob.call("POST", "/v1/entries/batch", {"entries": entries})


def count_missing() -> int:
    return sum(not reader.list_all("notifications") for reader in readers)


for _ in range(3 if "--control" in sys.argv else 12):
    publish_posts(1000)
for reader in readers:
    post_id = reader.publish("question")["entry_id"]
    reader.stop()
    content = {"text": "my answer", "reply_to": post_id, "reply_to_author": reader.user_id}
    bob.call("POST", "/v1/entries", {"purpose": "posts", "content": content})
publish_posts(25)
wait_until(
    lambda: bob.call("GET", "/v1/timeline?limit=1")["entries"][0]["stored_elsewhere"],
    "the relay has Bob's posts",
)
for reader in readers:
    reader.start(relay)
poll_until(lambda: count_missing() == 0, 65)
print(
    [
        (len(reader.list_all("entries", author=bob.user_id)), len(reader.list_all("notifications")))
        for reader in readers
    ]
)
report_failures("replies that did not arrive, of 12", count_missing())
