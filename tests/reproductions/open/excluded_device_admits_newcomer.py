"""Steps: the founder's laptop excludes the only other member, who gets the notice. The founder's phone, offline
meanwhile, invites a newcomer and leaves the group. The newcomer accepts the invitation. The phone, the newcomer and
then the laptop connect. No disk is changed. --control omits the exclusion.

Expected: within 60 s, the newcomer is no member, or its roster agrees with the excluded device's state (GRP4).
Got: the newcomer is a member whose roster lists the excluded user, and waits for history. That user's device stays
excluded. Nobody can administer the group.
Cause: traced in the log of simulation seed 3220280 and by reading. An excluded device keeps its control channel for
the handover (update_group_channels in crates/shardfeed-node/src/app/groups/review.rs), and send_verdict in
crates/shardfeed-node/src/app/groups/control_verdict.rs ignores its own state, so it admits the newcomer on a roster
that lacks its exclusion. The laptop holds the only copy of the exclusion, and completes its handover at once because
is_last_member in crates/shardfeed-node/src/app/groups/handover/mod.rs sees no other member.
"""

import sys
import time

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

excluded, newcomer = Node("excluded"), Node("newcomer")
laptop = Node("laptop", excluded)
phone = link_device("phone", laptop, laptop)
group_id = create_group(laptop, excluded)
group_path = f"/v1/groups/{group_id}"
wait_until(lambda: phone.get_group_state(group_id) == "member", "the phone joins")
phone.publish("first", group_id=group_id)
wait_until(
    lambda: "first" in excluded.get_texts() & laptop.get_texts(), "the first message arrives"
)
phone.stop()
if "--control" not in sys.argv:
    laptop.call("DELETE", f"{group_path}/members/{excluded.user_id}")
    wait_until(lambda: excluded.get_group_state(group_id) == "excluded", "the notice arrives")

phone.start()
invite = phone.call("POST", f"{group_path}/members", {"user_id": newcomer.user_id})
newcomer.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
phone.call("POST", f"{group_path}/leave", {})
laptop.stop()
phone.add_peer(excluded)
time.sleep(3)
newcomer.add_peer(excluded)
time.sleep(5)
laptop.start(excluded, phone)
time.sleep(20)


def is_consistent() -> bool:
    if newcomer.get_group_state(group_id) != "member":
        return True
    return (excluded.get_group_state(group_id) == "member") == (
        excluded.user_id in newcomer.list_member_ids(group_id)
    )


poll_until(is_consistent, 80)
for node in (laptop, phone, excluded, newcomer):
    group = node.call("GET", group_path)
    print(
        node.name,
        {key: group[key] for key in ("state", "role", "member_count", "waiting_for")},
        node.get_texts(),
    )
report_failures(
    "devices whose state contradicts the roster after 100 s, of 1", int(not is_consistent())
)
