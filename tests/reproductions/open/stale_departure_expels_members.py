"""Steps: a founder has a phone and a laptop. While the laptop and one member are offline, the phone invites two users, who join
and chat, and appoints one of them. Later only the laptop and that member are online, and the founder leaves on the laptop.
Then all connect. With --control, the founder leaves on the laptop after all have connected.

Expected: the two users, whom nobody removed, stay members (GRP4).
Got: both are `excluded` and cannot write until the stale member, now the only admin, invites them again.
Cause: crates/shardfeed-node/src/app/groups/admission.rs, apply_transfer, appends the departure after the first verdict, also
of a stale member, and find_cut_operations in crates/shardfeed-core/src/group/resolve.rs voids all operations of the user's
other live devices beyond its cut-offs, however long ago they were written (by reading).
"""

import sys
import time

from driver import (
    Node,
    create_group,
    exchange_messages,
    link_device,
    poll_until,
    report_failures,
    wait_until,
)

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
phone, absent, first, second = (
    Node(name, relay) for name in ("phone", "absent", "first", "second")
)
laptop = link_device("laptop", phone, relay)
group_id = create_group(phone, absent)
path = f"/v1/groups/{group_id}"
wait_until(
    lambda: (
        absent.user_id in laptop.list_member_ids(group_id)
        if laptop.get_group_state(group_id)
        else False
    ),
    "the laptop joins",
)
laptop.stop()
absent.stop()

for node in (first, second):
    node.call(
        "POST", "/v1/groups/join", phone.call("POST", f"{path}/members", {"user_id": node.user_id})
    )
    wait_until(lambda node=node: node.get_group_state(group_id) == "member", f"{node.name} joins")
phone.call("PUT", f"{path}/admins/{first.user_id}", {})
exchange_messages(first, second, group_id)
offline_nodes = () if is_control else (phone, first, second)
for node in offline_nodes:
    node.stop()
relay.stop()
relay.start()  # The relay forgets the updates that it holds in memory.

laptop.start(relay)
absent.start(relay)
if is_control:
    wait_until(lambda: len(laptop.list_member_ids(group_id)) == 4, "the laptop syncs")
laptop.call("POST", f"{path}/leave", {})
poll_until(lambda: phone.user_id not in absent.list_member_ids(group_id), 20)
for node in offline_nodes:
    node.start(relay)
time.sleep(20)


def count_dropped_members() -> int:
    member_ids = absent.list_member_ids(group_id)
    return sum(
        node.get_group_state(group_id) != "member" or node.user_id not in member_ids
        for node in (first, second)
    )


poll_until(lambda: count_dropped_members() == 0, 60)
print("states of the two users:", [node.get_group_state(group_id) for node in (first, second)])
report_failures("members dropped although nobody removed them, of 2", count_dropped_members())
