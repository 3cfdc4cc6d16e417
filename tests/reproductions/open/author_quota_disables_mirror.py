"""Steps: a mirror has an author_bytes_max of 300,000, and one member's public posts reach it. That member leaves the
group while the admin is online. The admin writes a message, stays online for up to 60 s, and goes offline. A third
member then comes online. With --control, the quota is 1,000,000.

Expected: the mirror takes membership changes at any quota (MIR6), so it stores the admin's message and the third member
gets it (MIR1).
Got: the mirror refuses the departure, keeps the leaver on its roster and never reaches the new epoch. It stores no
further message of any member, although the other members and the group are far below their quotas.
Cause: by reading, check_topic_policy and omit_refused_requests in crates/shardfeed-store/src/replica/refusals.rs and
is_leaf_admitted in crates/shardfeed-store/src/replica/import.rs apply the author's quota to membership logs. Only
GroupCapacity exempts them.
"""

import sys

from driver import Node, create_group, poll_until, report_failures, set_mirror, wait_until

mirror = Node("mirror", flags=["--relay"])
mirror.call(
    "PUT", "/v1/storage", {"author_bytes_max": 1_000_000 if "--control" in sys.argv else 300_000}
)
admin, leaver, reader = Node("admin", mirror), Node("leaver", mirror), Node("reader", mirror)
group_id = create_group(admin, leaver, reader)
set_mirror(admin, group_id, mirror)
reader.stop()
leaver.publish_large_texts(3)
leaver.call("POST", f"/v1/groups/{group_id}/leave", {})
wait_until(
    lambda: leaver.user_id not in admin.list_member_ids(group_id), "the departure reaches admin"
)
admin.publish("message", group_id=group_id)
print(
    "the mirror confirms the message:",
    poll_until(lambda: admin.count_stored_elsewhere(group_id=group_id) == 1, 60),
)
print("the mirror lists the leaver:", leaver.user_id in mirror.list_member_ids(group_id))
admin.stop()
reader.start(mirror)
is_delivered = poll_until(lambda: "message" in reader.get_texts(group_id=group_id), 60)
report_failures(
    "messages of the admin that the mirror did not deliver, of 1", int(not is_delivered)
)
