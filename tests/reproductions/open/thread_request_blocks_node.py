"""Steps: a user whom the author does not follow answers a post with 8 nested replies of 100 kB, and 900 short replies
below the last one: about 1 MB, within every documented limit. The author requests the thread once, while a second
client polls /v1/status.
--control puts the 8 large replies beside the short ones instead of above them.

Expected: LIM4 bounds a thread, so the node keeps answering other calls (here within 5 s).

Got: the node answers nothing until the request ends. Its relay then drops the silent link.

Cause (by reading): `get_thread` in crates/shardfeed-node/src/app/social/threads.rs runs in one engine step and calls
`list_timeline` for each reply that has replies. Each such call runs `fetch_thread`, whose `list_ancestors` looks up and
parses up to 64 ancestors again.
"""

import sys
import threading
import time

from driver import Node, report_figure, wait_until

IS_CONTROL = "--control" in sys.argv
TIMEOUT_S = 120

relay = Node("relay", flags=["--relay"])
author, stranger = Node("author", relay), Node("stranger", relay)
post_id = author.publish("post")["entry_id"]
stranger.follow(author)
wait_until(lambda: "post" in stranger.get_texts(), "the post arrives")


def publish_replies(parent_ids: list[str], **fields) -> list[str]:
    entries = [
        {"purpose": "posts", "content": {"text": "reply", "reply_to": parent_id, **fields}}
        for parent_id in parent_ids
    ]
    return [
        entry["entry_id"]
        for entry in stranger.call("POST", "/v1/entries/batch", {"entries": entries})["entries"]
    ]


parent_id = post_id
for _ in range(8):
    [parent_id] = publish_replies([parent_id], readings=[{"t": 1}] * 10_000)
for _ in range(18):
    reply_id = post_id if IS_CONTROL else parent_id
    for _ in range(50):
        [reply_id] = publish_replies([reply_id])
wait_until(lambda: author.get_status()["entry_count"] == 909, "the replies arrive")
author.list_timeline()
time.sleep(5)  # The search index becomes complete.

request = threading.Thread(
    target=author.send_bytes, args=("GET", f"/v1/threads/{post_id}", None, 600), daemon=True
)
request.start()
longest_delay_s = 0
while request.is_alive() and longest_delay_s < TIMEOUT_S:
    start = time.monotonic()
    try:
        author.call("GET", "/v1/status", timeout_s=TIMEOUT_S)
    except TimeoutError:
        pass
    longest_delay_s = max(longest_delay_s, time.monotonic() - start)
    link_count = sum(peer["connected"] for peer in relay.get_status()["peers"])
    time.sleep(0.05)
    if link_count < 2:
        print(f"links of the relay: {link_count} of 2")
report_figure("longest /v1/status call in seconds", round(longest_delay_s, 1), longest_delay_s < 5)
