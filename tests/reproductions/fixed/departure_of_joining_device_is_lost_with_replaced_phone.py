"""A user that accepts an invitation, leaves before it has reached a member and then replaces its phone stays on the roster.

Steps: the admin is offline. The invitee enters its code, and leaves in the state `joining`. Its phone syncs with the relay and is lost.
The user recovers on a new phone and revokes the old one. The admin returns, and later invites the user again.
With `--control` the old phone stays online and is not revoked.
Expected (GRP4, GRP6; protocol/groups.md, "The leaving device is retired or revoked"): the user leaves the roster, and a new code admits it.
Result: the admin lists the user for good, and the new code gets 403 until the admin excludes the user.
Cause: since 56d9c562 `adopt_departure` (app/membership/departure.rs) needs the old device's `DeviceDeparture` report or a decline, but
`publish_device_departure` writes no report if `record.keys` is empty.
"""

import json
import sys
import time

from driver import Node, poll_until, recover_device, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
admin, old_phone = Node("admin"), Node("old_phone", relay)
old_id, phrase = old_phone.get_device_id(), old_phone.get_phrase()
group_id = admin.call("POST", "/v1/groups", {"name": "growers"})["group_id"]
members_path, invitee = f"/v1/groups/{group_id}/members", {"user_id": old_phone.user_id}
code = admin.call("POST", members_path, invitee)["invite_code"]
old_phone.call("POST", "/v1/groups/join", {"invite_code": code})
old_phone.call("POST", f"/v1/groups/{group_id}/leave", {})
time.sleep(4)
if "--control" not in sys.argv:
    old_phone.kill()
new_phone = recover_device("new_phone", phrase, relay)
wait_until(lambda: new_phone.get_group_state(group_id) == "left", "the new phone has the departure")
if "--control" not in sys.argv:
    new_phone.call("DELETE", f"/v1/devices/{old_id}")
admin.add_peer(relay)
has_left = poll_until(lambda: new_phone.user_id not in admin.list_member_ids(group_id), 75)
body = json.dumps({"invite_code": admin.call("POST", members_path, invitee)["invite_code"]})
print("a new code gets status", new_phone.send_bytes("POST", "/v1/groups/join", body.encode())[0])
report_failures("lost departures", int(not has_left))
