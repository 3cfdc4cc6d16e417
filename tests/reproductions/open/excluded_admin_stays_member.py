"""Steps: an offline senior admin excludes a junior admin. Meanwhile the founder demotes the senior admin, and the
junior admin excludes it. The founder goes offline. The former senior admin then reconnects to the junior admin and a
member. --control omits the offline exclusion.

Expected: within 60 s the former admin's state agrees with the member's roster (GRP4).
Got: the roster lacks the former admin, whose device stays in the state "member".
Cause: by reading, verify_remover in crates/shardfeed-core/src/group/notice.rs rejects the signer through
would_overrule, because the recipient's own, void exclusion names that signer, although the notice carries the
recipient's demotion.
"""

import sys

from driver import Node, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
founder, senior, junior, member = (
    Node(name, relay) for name in ("founder", "senior", "junior", "member")
)
group_id = create_group(founder, senior, junior, member)
group_path = f"/v1/groups/{group_id}"


def count_admins(node: Node) -> int:
    return sum(
        row["role"] == "admin" for row in node.call("GET", f"{group_path}/members")["members"]
    )


for admin in (senior, junior):
    founder.call("PUT", f"{group_path}/admins/{admin.user_id}")
wait_until(
    lambda: all(count_admins(node) == 3 for node in (senior, junior, member)),
    "the appointments arrive",
)
senior.stop()
founder.call("DELETE", f"{group_path}/admins/{senior.user_id}")
wait_until(lambda: count_admins(junior) == 2, "the demotion arrives")
junior.call("DELETE", f"{group_path}/members/{senior.user_id}")
wait_until(lambda: senior.user_id not in member.list_member_ids(group_id), "the exclusion arrives")
founder.stop()
senior.start()
if "--control" not in sys.argv:
    senior.call("DELETE", f"{group_path}/members/{junior.user_id}")
senior.add_peer(relay)


def is_consistent() -> bool:
    return (senior.get_group_state(group_id) == "member") == (
        senior.user_id in member.list_member_ids(group_id)
    )


poll_until(is_consistent, 75)
print({node.name: node.get_group_state(group_id) for node in (senior, junior, member)})
print("the roster lists the former admin:", senior.user_id in member.list_member_ids(group_id))
report_failures(
    "devices whose state contradicts the roster after 75 s, of 1", int(not is_consistent())
)
