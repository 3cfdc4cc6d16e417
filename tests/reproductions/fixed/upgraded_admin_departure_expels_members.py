"""Steps: an admin's laptop uses a relay under release 0.3.0 ($SHARDFEED_BINARY_0_3_0). While it is off, the phone adds a
newcomer, who joins. The laptop is upgraded, reaches only a stale member, and the user leaves on it. With --control the
laptop has reached the relay once since its upgrade.

Expected (GRP4; protocol/groups: the wait "is 24 hours if this device has used a relay"): the newcomer stays a member.
"""

import os
import sys
import time

from driver import Node, create_group, get_binary, link_device, report_failures, wait_until

OLD_BINARY = os.environ["SHARDFEED_BINARY_0_3_0"]


def upgrade_node(node: Node, *peers) -> None:
    node.stop()
    node.binary = get_binary("shardfeed")
    node.start(*peers)


relay = Node("relay", flags=["--relay"], binary=OLD_BINARY)
phone, member = (Node(name, relay, binary=OLD_BINARY) for name in ("phone", "member"))
laptop = link_device("laptop", phone, relay, binary=OLD_BINARY)
group_id = create_group(laptop, member)
path = f"/v1/groups/{group_id}"
wait_until(lambda: phone.get_group_state(group_id) == "member", "the phone joins")
time.sleep(2)
for node in (laptop, member):
    node.stop()
upgrade_node(relay)
upgrade_node(phone, relay)
if "--control" in sys.argv:
    upgrade_node(laptop, relay)
    wait_until(laptop.is_synced, "the laptop syncs")
    time.sleep(3)
    laptop.stop()
newcomer = Node("newcomer", relay)
invite = phone.call("POST", f"{path}/members", {"user_id": newcomer.user_id})
newcomer.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
wait_until(lambda: newcomer.get_group_state(group_id) == "member", "the newcomer joins")
time.sleep(4)
upgrade_node(member)
upgrade_node(laptop, member)
laptop.call("POST", f"{path}/leave", {})
time.sleep(30)
for node in (laptop, member):
    node.add_peer(relay)
time.sleep(25)
print("state of the newcomer:", newcomer.get_group_state(group_id))
report_failures(
    "members that dropped off the roster, of 1",
    int(newcomer.user_id not in member.list_member_ids(group_id)),
)
