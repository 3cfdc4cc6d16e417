"""Steps: a second admin invites a user and appoints it. That user never joins. The founder demotes the second admin
(with --exclude: excludes it) and later leaves. With --control the invitee is not appointed.

Expected (GRP9): one of the remaining members becomes admin.
Got: the absent invitee is the only admin after 75 s, in 2 of 2 runs and 1 of 1 with --exclude. A regression since 4d696d3,
which passes; fc745e9 fails too.
Cause: update_pending_invitees in crates/shardfeed-core/src/group/replay.rs lets only the appointer name an appointed invitee
as not joined, so it ignores the founder's pending_invitees, and the absent invitee counts as an active admin.
"""

import sys
import time

from driver import Node, create_group, poll_until, report_failures, require, wait_until


def get_role(node: Node, user: Node) -> str | None:
    members = node.call("GET", f"/v1/groups/{group_id}/members")["members"]
    return next((member["role"] for member in members if member["user_id"] == user.user_id), None)


relay = Node("relay", flags=["--relay"])
founder, admin, member, invitee = (
    Node(name, relay) for name in ("founder", "admin", "member", "invitee")
)
group_id = create_group(founder, admin, member)
path = f"/v1/groups/{group_id}"
invitee.stop()
founder.call("PUT", f"{path}/admins/{admin.user_id}", {})
wait_until(lambda: get_role(admin, admin) == "admin", "the appointment arrives")
member.publish("hello", group_id=group_id)
admin.call("POST", f"{path}/members", {"user_id": invitee.user_id})
if "--control" not in sys.argv:
    admin.call("PUT", f"{path}/admins/{invitee.user_id}", {})
time.sleep(3)
require(get_role(founder, invitee), "precondition failed: the founder lacks the invitation")
founder.call(
    "DELETE", f"{path}/{'members' if '--exclude' in sys.argv else 'admins'}/{admin.user_id}"
)
time.sleep(3)
founder.call("POST", f"{path}/leave", {})
wait_until(lambda: get_role(member, founder) is None, "the departure arrives")
has_admin = poll_until(
    lambda: any(get_role(member, user) == "admin" for user in (admin, member)), 75
)
print({user.name: get_role(member, user) for user in (admin, member, invitee)})
report_failures("groups without an admin who has joined, of 1", int(not has_admin))
