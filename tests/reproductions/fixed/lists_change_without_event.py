"""Steps: a client subscribes to /v1/events. (1) Another user withdraws a like of the client's post. (2) The client's
user blocks someone whose invitation to a direct chat is listed. With --control neither happens.

Expected: API7. A change of /v1/notifications emits `notifications`, and an invitation that vanishes emits `group`.
Got: both lists lose their item without that event, so a client that follows docs/api.md keeps showing it.
The open bug block_emits_no_notifications_event has another trigger for the first list.
Cause: crates/shardfeed-node/src/app/social/notifications.rs, describe_notification omits deleted reactions only when
it lists. App::is_listed does the same for a blocked inviter, and the block (feed/storage.rs) emits only entries and follows.
"""

import json
import sys
import threading
import time
import urllib.request

from driver import OPENER, Node, report_failures, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
user, other = Node("user", relay), Node("other", relay)
other.follow(user)
post_id = user.publish("tea")["entry_id"]
wait_until(lambda: "tea" in other.get_texts(), "the post arrives")
like = other.call("POST", "/v1/entries", {"purpose": "likes", "content": {"target": post_id}})
other.call("POST", "/v1/groups/direct", {"user_id": user.user_id})
wait_until(lambda: len(user.list_all("notifications")) == 2, "the follow and the like arrive")
wait_until(lambda: user.list_all("groups"), "the invitation arrives")

event_types = []
stream = OPENER.open(
    urllib.request.Request(
        user.api["url"] + "/v1/events", headers={"Authorization": f"Bearer {user.api['token']}"}
    )
)


def read_events() -> None:
    for line in stream:
        if line.startswith(b"data:"):
            event_types.append(json.loads(line[5:])["type"])


threading.Thread(target=read_events, daemon=True).start()
time.sleep(5)
failure_count = 0
for resource, event_type, node, method, path in (
    ("notifications", "notifications", other, "DELETE", f"/v1/entries/{like['entry_id']}"),
    ("groups", "group", user, "PUT", f"/v1/blocks/{other.user_id}"),
):
    event_types.clear()
    initial_count = len(user.list_all(resource))
    if not is_control:
        node.call(method, path)
    time.sleep(5)
    final_count = len(user.list_all(resource))
    print(f"{resource}: {initial_count} items, then {final_count}; events: {set(event_types)}")
    failure_count += final_count != initial_count and event_type not in event_types
report_failures("changes without their event", failure_count)
