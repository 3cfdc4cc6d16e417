"""A partner that writes offline and then leaves brings back the removed mirror of a merged direct chat.

Steps: two offline users write first to each other, one with a mirror and one without, and their chats merge. The second goes
offline. The first removes the mirror. The second, still offline, writes to the id that it created, leaves the chat, and returns.
With `--control` it leaves without writing.
Expected (GRP4, GRP2, MIR7): the chat has no mirror.
Result: the first user lists the relay as a mirror again for good, and the relay holds the chat.
Cause: `remove_stale_mirror_copies` (app/chat/direct.rs, 94b89465) runs only on the device that copied the mirror, and only
while its user is an admin.
"""

import sys
import time

from driver import Node, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
first, second = Node("first"), Node("second")
body = {"user_id": second.user_id, "mirror_ids": [relay.user_id]}
first_id = first.call("POST", "/v1/groups/direct", body)["group_id"]
body = {"user_id": first.user_id, "mirror_ids": []}
group_id = second.call("POST", "/v1/groups/direct", body)["group_id"]
second.publish("hello", group_id=group_id)
for node in (first, second):
    node.add_peer(relay)
wait_until(lambda: "hello" in first.get_texts(), "the chats merge")
wait_until(lambda: second.get_mirror_state(group_id) == "active", "the mirror is active")
time.sleep(3)
second.stop()
first.call("PUT", f"/v1/groups/{first_id}/mirrors", {"mirror_ids": []})
time.sleep(3)

relay.stop()
second.start(relay)
if "--control" not in sys.argv:
    second.publish("offline", group_id=group_id)
second.call("POST", f"/v1/groups/{group_id}/leave", {})
relay.start()
for node in (first, second):
    node.add_peer(relay)
time.sleep(65)
print("the relay's groups:", [group["state"] for group in relay.list_all("groups")])
view = first.call("GET", f"/v1/groups/{group_id}")
print("the state of the mirror:", first.get_mirror_state(group_id))
report_failures("removed mirrors that are listed", len(view["mirror_ids"]))
