"""Replacing a phone expels a member from a group that the user left under an earlier release.

Steps: all run release 0.3.0 ($SHARDFEED_BINARY_0_3_0). In a group with `members_can_invite`, one member goes offline. The user
invites a newcomer and leaves, and the founder and the newcomer get that departure. All upgrade. The user moves to a new phone with
the phrase and retires the old one, while only the stale member is online. The others return. With `--control` the old phone is
not retired.
Expected (GRP4, OPS11): the newcomer stays a member.
Result: it is `excluded`, although nobody removed it.
Cause: `adopt_departure` (app/membership/departure.rs, b5a60e6) requires announced heads only if `record.role` is admin. An earlier release
published none, so the new phone appends a second departure with the stale member's cut-offs, which voids the addition.
"""

import os
import sys
import time

from driver import Node, get_binary, poll_until, recover_device, report_failures, wait_until

earlier_binary = os.environ["SHARDFEED_BINARY_0_3_0"]
relay = Node("relay", flags=["--relay"], binary=earlier_binary)
founder, old_phone, newcomer, stale = (
    Node(name, relay, binary=earlier_binary)
    for name in ("founder", "old_phone", "newcomer", "stale")
)
old_id, phrase = old_phone.get_device_id(), old_phone.get_phrase()
body = {"name": "tea growers", "members_can_invite": True}
group_id = founder.call("POST", "/v1/groups", body)["group_id"]


def add_member(inviter: Node, node: Node) -> None:
    invite = inviter.call("POST", f"/v1/groups/{group_id}/members", {"user_id": node.user_id})
    node.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
    wait_until(lambda: node.get_group_state(group_id) == "member", f"{node.name} joins")


def lists_leaver(node: Node) -> bool:
    return old_phone.user_id in node.list_member_ids(group_id)


add_member(founder, old_phone)
add_member(founder, stale)
time.sleep(3)
stale.stop()
add_member(old_phone, newcomer)
time.sleep(2)
old_phone.call("POST", f"/v1/groups/{group_id}/leave", {})
wait_until(
    lambda: not lists_leaver(founder) and not lists_leaver(newcomer), "the departure arrives"
)
time.sleep(4)
for node in (founder, newcomer, old_phone, relay, stale):
    node.stop()
    node.binary = get_binary("shardfeed")

relay.start()
old_phone.start(relay)
new_phone = recover_device("new_phone", phrase, relay)
wait_until(lambda: new_phone.get_group_state(group_id) == "left", "the new phone has the departure")
if "--control" not in sys.argv:
    new_phone.call("POST", f"/v1/devices/{old_id}/retire", {})
time.sleep(3)
old_phone.stop()
stale.start(relay)
poll_until(lambda: not lists_leaver(stale), 45)
for node in (founder, newcomer):
    node.start(relay)
time.sleep(20)
print("the newcomer's state:", newcomer.get_group_state(group_id))
report_failures("expelled members", int(newcomer.user_id not in founder.list_member_ids(group_id)))
