"""Steps: while the relay is down, an admin invites a user and leaves the group. The relay returns. The user then asks to join
through a link of the remaining admin. With --control, the first admin leaves without inviting the user.

Expected: the user gets the invitation, or the remaining admin lists the request and can admit the user (GRP12, B4).
Got: the user is on the roster, but gets no invitation. Its request is never listed, and it waits for `approval` for good.
Cause: crates/shardfeed-node/src/app/groups/invitations.rs, review_offers, withdraws a leaver's unsent offers although its
additions stay valid. groups/links/received.rs, ReceivedRequest::is_open, treats a request by anyone on the roster as
answered, and nobody sends the invitation again (by reading).
"""

import sys

from driver import Node, create_group, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
founder, admin, invitee = (Node(name, relay) for name in ("founder", "admin", "invitee"))
group_id = create_group(founder, admin)
path = f"/v1/groups/{group_id}"
founder.call("PUT", f"{path}/admins/{admin.user_id}", {})
wait_until(lambda: admin.call("GET", path)["role"] == "admin", "the appointment arrives")

relay.stop()
if not is_control:
    founder.call("POST", f"{path}/members", {"user_id": invitee.user_id})
founder.call("POST", f"{path}/leave", {})
relay.start()
wait_until(lambda: founder.user_id not in admin.list_member_ids(group_id), "the departure arrives")
invitee.call(
    "POST", "/v1/groups/join", {"invite_code": admin.call("POST", f"{path}/link", {})["code"]}
)


def admit_invitee() -> bool:
    """Admits the invitee if its request is listed. Returns whether it has joined."""
    if admin.call("GET", f"{path}/requests")["requests"]:
        admin.call("POST", f"{path}/requests/admit", {"user_ids": [invitee.user_id]})
    return invitee.get_group_state(group_id) == "member"


has_joined = poll_until(admit_invitee, 70)
print("on the admin's roster:", invitee.user_id in admin.list_member_ids(group_id))
print("waiting_for of the invitee:", invitee.call("GET", path)["waiting_for"])
report_failures("users who could not join, of 1", int(not has_joined))
