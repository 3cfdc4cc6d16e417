"""Steps: four users share a relay, and each follows only the one before. The first posts, the second replies, the third
replies to that, and the fourth replies to the third, all with POST /v1/entries and reply_to_author. The first user then
requests the thread.

Expected (DEL6): within 60 s the thread has all 3 replies.
Got: the last reply never appears. With --control the fourth user requests the thread until it has the first post, and
only then replies.

Cause (by reading): App::send_hints in crates/shardfeed-node/src/app/social/mod.rs takes the oldest ancestor that the device
knows of as the thread's first post. The hint then goes to the second user's inbox with a wrong thread tag, and is not sent
again when the ancestors arrive. App::open_thread in social/threads.rs reads only the first author's inbox.
"""

import itertools
import sys

from driver import Node, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
users = [Node(f"user{index}", relay) for index in range(4)]
entry_ids = [users[0].publish("text 0")["entry_id"]]
for index, (parent_author, user) in enumerate(itertools.pairwise(users)):
    user.follow(parent_author)
    wait_until(
        lambda index=index, user=user: f"text {index}" in user.get_texts(), "the parent arrives"
    )
    if "--control" in sys.argv:
        path = f"/v1/threads/{entry_ids[-1]}"
        wait_until(
            lambda user=user, path=path, index=index: (
                len(user.call("GET", path)["ancestors"]) == index
            ),
            "the ancestors arrive",
        )
    content = {
        "text": f"text {index + 1}",
        "reply_to": entry_ids[-1],
        "reply_to_author": parent_author.user_id,
    }
    entry_ids.append(
        user.call("POST", "/v1/entries", {"purpose": "posts", "content": content})["entry_id"]
    )


def count_missing_replies() -> int:
    return len(entry_ids) - 1 - len(users[0].call("GET", f"/v1/threads/{entry_ids[0]}")["replies"])


poll_until(lambda: count_missing_replies() == 0, 70)
report_failures(
    "replies missing from the first author's thread after 70 s, of 3", count_missing_replies()
)
