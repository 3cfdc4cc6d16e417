"""Steps: a founder invites a user who never answers, then two who join, and appoints one of those. Both admins leave while
offline. They reconnect, and then the remaining member does. With --control, only the founder is an admin.

Expected: the remaining member becomes an admin (GRP9).
Got: the invitee who never answered becomes the only admin, so nobody in the group can invite, exclude or change mirrors.
Cause: crates/shardfeed-node/src/app/groups/departure.rs, appoint_successor, acts only if the leaver is the only admin on its
own roster, and Replay::appoint_successor in crates/shardfeed-core/src/group/replay.rs takes the user who was added first,
whether or not it has joined (by reading).
"""

import sys
import time

from driver import Node, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
founder, second, member, invitee = (
    Node(name, relay) for name in ("founder", "second", "member", "invitee")
)
invitee.stop()
group_id = create_group(founder)
path = f"/v1/groups/{group_id}"
founder.call("POST", f"{path}/members", {"user_id": invitee.user_id})
for node in (member, second):
    node.call(
        "POST",
        "/v1/groups/join",
        founder.call("POST", f"{path}/members", {"user_id": node.user_id}),
    )
    wait_until(lambda node=node: node.get_group_state(group_id) == "member", f"{node.name} joins")
if "--control" not in sys.argv:
    founder.call("PUT", f"{path}/admins/{second.user_id}", {})
member.publish("hello", group_id=group_id)
wait_until(
    lambda: "hello" in founder.get_texts() & second.get_texts(), "the member's message arrives"
)
time.sleep(2)
member.stop()
relay.stop()
for node in (founder, second):
    node.call("POST", f"{path}/leave", {})
relay.start()
wait_until(lambda: founder.is_synced() and second.is_synced(), "both leavers reconnect")
time.sleep(5)
member.start(relay)
wait_until(lambda: len(member.list_member_ids(group_id)) == 2, "both departures arrive")
is_admin = poll_until(lambda: member.call("GET", path)["role"] == "admin", 60)
print(
    "(role, is_invited) on the roster:",
    [(row["role"], row["is_invited"]) for row in member.call("GET", f"{path}/members")["members"]],
)
report_failures("groups without an admin that has joined, of 1", int(not is_admin))
