"""Steps: those of handover_key_is_sealed_only_to_leavers, but still on the LAN the newcomer invites a second newcomer and leaves.
With --control the first newcomer stays, and reaches the relay itself.

Expected (DUR8, GRP7, MIR1, MIR5): the remaining member reads the admin's message.
Got: it stays at `waiting_for: key`, although the admin, who holds the secret, reaches the mirror again.
Cause: list_invitations in crates/shardfeed-node/src/app/mirrors/missing_secrets.rs has only the invitations of inviters
that have asked the mirror for a secret as members, so the chain does not lead to the admin's roster.
"""

import sys
import time

from driver import Node, poll_until, report_failures, set_mirror, wait_until

relay = Node("relay", flags=["--relay"])
admin, member, third, newcomer = (
    Node(name, relay) for name in ("admin", "member", "third", "newcomer")
)
group_id = admin.call("POST", "/v1/groups", {"name": "tea", "members_can_invite": True})["group_id"]
path = f"/v1/groups/{group_id}"


def join_group(node: Node, code: str) -> None:
    node.call("POST", "/v1/groups/join", {"invite_code": code})
    wait_until(lambda: node.get_group_state(group_id) == "member", f"{node.name} joins")


def invite_user(inviter: Node, invitee: Node) -> str:
    return inviter.call("POST", f"{path}/members", {"user_id": invitee.user_id})["invite_code"]


def wait_for_handover(node: Node) -> None:
    wait_until(lambda: node.get_waiting_reason(group_id) is None, f"{node.name} hands over")


for node in (member, third):
    join_group(node, invite_user(admin, node))
set_mirror(admin, group_id, relay)
time.sleep(4)
for node in (member, third, newcomer):
    node.stop()
admin.call("DELETE", f"{path}/members/{third.user_id}")
admin.publish("farewell", group_id=group_id)
wait_until(lambda: admin.count_stored_elsewhere(group_id=group_id), "the mirror confirms")
time.sleep(5)
admin.call("POST", f"{path}/leave-and-delete", {})
wait_for_handover(admin)
time.sleep(2)
admin.stop()
member.start()
newcomer.start(member)
join_group(newcomer, invite_user(member, newcomer))
time.sleep(2)
member.call("POST", f"{path}/leave-and-delete", {})
wait_for_handover(member)
time.sleep(2)
if "--control" not in sys.argv:
    inviter, newcomer = newcomer, Node("second_newcomer", newcomer)
    join_group(newcomer, invite_user(inviter, newcomer))
    time.sleep(2)
    inviter.call("POST", f"{path}/leave-and-delete", {})
    wait_for_handover(inviter)
    inviter.add_peer(relay)
member.add_peer(relay)
newcomer.add_peer(relay)
if not poll_until(lambda: "farewell" in newcomer.get_texts(), 10):
    newcomer.stop()
    admin.start(relay)
    time.sleep(40)
    admin.stop()
    newcomer.start(relay)
is_readable = poll_until(lambda: "farewell" in newcomer.get_texts(), 35)
print(f"newcomer waiting_for: {newcomer.call('GET', path)['waiting_for']}")
report_failures("handed-over messages that no member can read, of 1", int(not is_readable))
