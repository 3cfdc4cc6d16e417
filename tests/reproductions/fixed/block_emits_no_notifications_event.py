"""Steps: an author has one follow notification and an open event stream. It blocks the follower and later unblocks it.
With --control the list changes through two further followers instead.

Expected (API7): each change of /v1/notifications emits a notifications event.
Got: the list goes from 1 to 0 to 1 rows without one. 2 of 2 runs. fc745e9 fails too.
Cause (by reading): App::apply_block in crates/shardfeed-node/src/app/feed/storage.rs does not emit Event::Notifications.
"""

import json
import sys
import threading
import time
import urllib.request

from driver import OPENER, Node, report_failures, require, wait_until

author = Node("author")
follower = Node("follower", author)
follower.follow(author)
wait_until(lambda: author.list_all("notifications"), "the follow is listed")
event_types = []


def record_events() -> None:
    headers = {"Authorization": f"Bearer {author.api['token']}"}
    for line in OPENER.open(
        urllib.request.Request(author.api["url"] + "/v1/events", headers=headers)
    ):
        if line.startswith(b"data:"):
            event_types.append(json.loads(line[5:])["type"])


threading.Thread(target=record_events, daemon=True).start()
time.sleep(5)
failure_count = 0
for method in ("PUT", "DELETE"):
    previous_count = len(author.list_all("notifications"))
    event_types.clear()
    if "--control" in sys.argv:
        Node(f"follower_{method}", author).follow(author)
    else:
        author.call(method, f"/v1/blocks/{follower.user_id}")
    time.sleep(8)
    row_count = len(author.list_all("notifications"))
    require(row_count != previous_count, "the list of notifications did not change")
    print(f"{method}: {previous_count} -> {row_count} notifications, events: {event_types}")
    failure_count += "notifications" not in event_types
report_failures("changes of the list without a notifications event, of 2", failure_count)
