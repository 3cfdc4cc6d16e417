"""Steps: with release 0.3.0, a founder demotes an admin who concurrently invites a user. In a second
group, the founder demotes itself and is excluded. All nodes are upgraded, and the founder writes to
the first group.

Expected: every roster is unchanged, and the user whose addition is void does not get the message.
"""

import os

from driver import Node, create_group, get_binary, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"], binary=os.environ["SHARDFEED_BINARY_0_3_0"])
founder, admin, invitee = (
    Node(name, relay, binary=relay.binary) for name in ("founder", "admin", "invitee")
)
first_id, second_id = create_group(founder, admin), create_group(founder, admin)
for group_id in (first_id, second_id):
    founder.call("PUT", f"/v1/groups/{group_id}/admins/{admin.user_id}", {})
founder.call("DELETE", f"/v1/groups/{second_id}/admins/{founder.user_id}")
for group_id in (first_id, second_id):
    founder.publish(group_id, group_id=group_id)
wait_until(lambda: {first_id, second_id} <= admin.get_texts(), "the changes of role arrive")
admin.call("DELETE", f"/v1/groups/{second_id}/members/{founder.user_id}")
wait_until(lambda: founder.get_group_state(second_id) == "excluded", "the founder is excluded")

path = f"/v1/groups/{first_id}"
founder.stop()
invitation = admin.call("POST", f"{path}/members", {"user_id": invitee.user_id})
invitee.call("POST", "/v1/groups/join", invitation)
wait_until(lambda: first_id in invitee.get_texts(), "the invitee joins")
invitee.stop()
founder.start()
founder.call("DELETE", f"{path}/admins/{admin.user_id}")
founder.add_peer(relay)
wait_until(
    lambda: all(node.call("GET", path)["undecided_count"] == 1 for node in (founder, admin)),
    "the addition is void",
)


def list_rosters() -> list[set[str]]:
    views = [(founder, first_id), (admin, first_id), (admin, second_id)]
    return [node.list_member_ids(group_id) for node, group_id in views]


expected_rosters = list_rosters()
for node in (founder, admin, relay):
    node.stop()
for node in (founder, admin, invitee, relay):
    node.binary = get_binary("shardfeed")
relay.start()
for node in (founder, admin):
    node.start(relay)
founder.publish("after the upgrade", group_id=first_id)
wait_until(lambda: "after the upgrade" in admin.get_texts(), "the message arrives")
invitee.start(relay)
is_leaked = poll_until(lambda: "after the upgrade" in invitee.get_texts(), 10)
report_failures("failed checks, of 2", is_leaked + (list_rosters() != expected_rosters))
