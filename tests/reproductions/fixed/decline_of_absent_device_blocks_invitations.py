"""A decline whose device never reaches a member leaves the user on the roster, and no new invitation can be accepted.

Steps: while the inviter is offline, a user declines on its tablet, which syncs with the relay. The tablet is then switched off for
good and revoked on the phone. The inviter returns, and 65 s later invites the user again. The user enters that code on the phone.
With `--control` the tablet stays online.
Expected (GRP4, GRP6): the decline reaches the roster, and the new code admits the phone.
Result: the phone shows `left`, the inviter lists the user as invited for good, and every new code gets 403 ("needs a new invitation").
Cause: `handle_shared_departure` (app/membership/departure.rs) and `recheck_departures` (removal_checks.rs) let only a device with epoch keys
append a sibling's departure, and an invitee has none. The inviter thus repeats the same admission, for which `reopen_membership` and
`withdraw_pending_decline` (joining.rs, declines.rs) reopen nothing on a device that did not decline itself.
"""

import json
import sys

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
inviter, phone = Node("inviter", relay), Node("phone", relay)
tablet = link_device("tablet", phone, relay)
tablet_id = tablet.get_device_id()
group_id = create_group(inviter)
members_path = f"/v1/groups/{group_id}/members"
inviter.call("POST", members_path, {"user_id": phone.user_id})
wait_until(
    lambda: phone.get_group_state(group_id) == tablet.get_group_state(group_id) == "invited",
    "the invitation arrives",
)
inviter.stop()

tablet.call("POST", f"/v1/groups/{group_id}/decline", {})
wait_until(lambda: phone.get_group_state(group_id) == "left", "the phone learns of the decline")
if "--control" not in sys.argv:
    tablet.stop()
    phone.call("DELETE", f"/v1/devices/{tablet_id}")
inviter.start(relay)
is_removed = poll_until(lambda: phone.user_id not in inviter.list_member_ids(group_id), 65)

code = inviter.call("POST", members_path, {"user_id": phone.user_id})["invite_code"]
status, body = phone.send_bytes(
    "POST", "/v1/groups/join", json.dumps({"invite_code": code}).encode()
)
is_member = poll_until(lambda: phone.get_group_state(group_id) == "member", 20)
print("the decline reached the roster:", is_removed, "join:", status, body[:160])
report_failures("lost declines and refused invitations", (not is_removed) + (not is_member))
