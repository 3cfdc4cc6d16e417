"""Steps: a group has a mirror, an admin, a member and a third user. While the member is away, the admin excludes the third user,
which starts an epoch, writes a message, leaves, hands over to the mirror and deletes its copy. On a LAN without the relay, the
member invites a newcomer, who joins, and leaves. Both then reach the relay. The admin and the newcomer connect in turns, never together.
With --control the member reaches the relay once before it invites and leaves.

Expected (DUR8, GRP7, MIR1, MIR5): the newcomer reads the admin's message.
Got: it stays at `waiting_for: key`. No member, present or future, can open the message, and its author has deleted it. It is lost
unless one of the admin's removal checks happens while the newcomer is online.
Cause: has_keys in crates/shardfeed-node/src/app/handover/keys.rs accepts a package for one remaining member. That member
gets no key once it has left, so it passes none on. The admin still holds the secret and reaches the mirror again, but
the mirror asks it for no new package, and a former member answers no RequestSecrets through a mirror.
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
if "--control" in sys.argv:
    member.start(relay)
    wait_until(lambda: "farewell" in member.get_texts(), "the member reads the message")
    member.stop()
member.start()
newcomer.start(member)
join_group(newcomer, invite_user(member, newcomer))
time.sleep(2)
member.call("POST", f"{path}/leave-and-delete", {})
wait_for_handover(member)
time.sleep(2)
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
