"""Steps: while the admin is offline, one member leaves, which starts an epoch. A second member writes a message, the
mirror confirms it, and that member leaves too, with the mirror's receipt. The admin, still offline, invites a successor
and leaves. Its link returns, and the successor joins. All nodes stay online. With --control, the admin's link returns
before it invites and leaves.

Expected: the successor reads the whole history (GRP7, DUR8, DUR3).
Got: the mirror gives the admin a receipt. It holds the message, but its key is sealed only to users who have left, so
the successor waits for `key`.
Cause: by reading, has_keys in crates/shardfeed-node/src/app/groups/handover/receiver.rs checks only the epochs that the
sender holds. The first receipt relied on the admin's envelope, which the admin never opened and no longer gets once it
has left. Leavers answer no RequestSecrets.
"""

import sys
import time

from driver import Node, Proxy, create_group, poll_until, report_failures, set_mirror, wait_until


def get_waiting_for(node: Node) -> str | None:
    return node.call("GET", f"/v1/groups/{group_id}")["waiting_for"]


mirror = Node("mirror", flags=["--relay"])
proxy = Proxy(mirror)
admin, author = Node("admin", proxy), Node("author", mirror)
leaver, successor = Node("leaver", mirror), Node("successor", mirror)
group_id = create_group(admin, author, leaver)
set_mirror(admin, group_id, mirror)
time.sleep(3)
proxy.disable()
leaver.call("POST", f"/v1/groups/{group_id}/leave", {})
wait_until(
    lambda: leaver.user_id not in author.list_member_ids(group_id), "the first departure arrives"
)
author.publish("last message", group_id=group_id)
wait_until(
    lambda: author.count_stored_elsewhere(group_id=group_id) == 1, "the mirror confirms the message"
)
author.call("POST", f"/v1/groups/{group_id}/leave", {})
poll_until(lambda: not get_waiting_for(author), 20)
if "--control" in sys.argv:
    proxy.enabled = True
    wait_until(
        lambda: "last message" in admin.get_texts(group_id=group_id), "admin gets the message"
    )
invite = admin.call("POST", f"/v1/groups/{group_id}/members", {"user_id": successor.user_id})
admin.call("POST", f"/v1/groups/{group_id}/leave", {})
proxy.enabled = True
successor.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
wait_until(lambda: successor.get_group_state(group_id) == "member", "successor joins")
is_readable = poll_until(lambda: "last message" in successor.get_texts(group_id=group_id), 90)
print("waiting_for of admin and successor:", get_waiting_for(admin), get_waiting_for(successor))
report_failures("confirmed messages that no member can read, of 1", int(not is_readable))
