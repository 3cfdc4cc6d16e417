"""Exporting a bundle after leaving expels the member whom the user's other device had invited.

Steps: a user has a phone and a tablet in a group with `members_can_invite`. While the phone is offline, the tablet invites a
newcomer, who joins and writes. The user leaves on the offline phone and, 12 s later, exports a bundle that nobody imports. The phone
reconnects. With `--admin` the user is the founder, all link to the other member instead of a relay, and the phone exports
twice. With `--control` there is no export.
Expected (GRP4, DEL7): only the leaver drops off the roster.
Result: the newcomer is `excluded`, although nobody removed it.
Cause: `append_exported_departures` (app/membership/departure.rs, b5a60e6) appends the departure with the phone's stale cut-offs once
the 10 s of departure_wait.rs have passed. That timeout relied on a member's operations arriving first, in the control session.
"""

import sys
import time

from driver import Node, link_device, report_failures, require, wait_until

is_admin = "--admin" in sys.argv
if is_admin:
    hub = member = Node("member")
else:
    hub = Node("relay", flags=["--relay"])
    member = Node("member", hub)
phone, newcomer = Node("phone", hub), Node("newcomer", hub)
tablet = link_device("tablet", phone, hub)
founder, invitee = (phone, member) if is_admin else (member, phone)
body = {"name": "tea growers", "members_can_invite": not is_admin}
group_id = founder.call("POST", "/v1/groups", body)["group_id"]


def add_member(inviter: Node, node: Node) -> None:
    invite = inviter.call("POST", f"/v1/groups/{group_id}/members", {"user_id": node.user_id})
    node.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
    wait_until(lambda: node.get_group_state(group_id) == "member", f"{node.name} joins")


add_member(founder, invitee)
wait_until(lambda: tablet.get_group_state(group_id) == "member", "the tablet joins")
time.sleep(3)
phone.stop()
add_member(tablet, newcomer)
newcomer.publish("hello", group_id=group_id)
wait_until(lambda: "hello" in member.get_texts(group_id=group_id), "the message arrives")
time.sleep(3)

hub.stop()
phone.start(hub)
phone.call("POST", f"/v1/groups/{group_id}/leave", {})
for _ in range(1 + is_admin):
    time.sleep(12)
    if "--control" not in sys.argv:
        status, _ = phone.send_bytes("POST", "/v1/bundles/export", b"{}")
        require(status == 200, f"the export returned status {status}")
hub.start()
for node in {phone, tablet, member, newcomer} - {hub}:
    node.add_peer(hub)
wait_until(lambda: phone.user_id not in member.list_member_ids(group_id), "the departure arrives")
time.sleep(20)
print("the newcomer's state:", newcomer.get_group_state(group_id))
report_failures("expelled members", int(newcomer.user_id not in member.list_member_ids(group_id)))
