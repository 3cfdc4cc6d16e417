"""Steps: a founder appoints an admin and demotes itself. The admin excludes the founder. With --control the founder
stays an admin.

Expected (GRP5; docs/security.md: "Nobody can exclude the founder"): status 403.
Got: status 200, and the founder's state is `excluded`.
Cause, by reading: the roster in crates/shardfeed-core/src/group/roster.rs protects the founder only as the most senior
admin. If that is intended, the document is wrong.
"""

import sys

from driver import Node, create_group, poll_until, report_failures, wait_until

founder = Node("founder")
admin = Node("admin", founder)
group_id = create_group(founder, admin)
group_path = f"/v1/groups/{group_id}"
founder.call("PUT", f"{group_path}/admins/{admin.user_id}", {})
wait_until(lambda: admin.call("GET", group_path)["role"] == "admin", "the appointment arrives")
if "--control" not in sys.argv:
    print(
        "demotion status:",
        founder.send_bytes("DELETE", f"{group_path}/admins/{founder.user_id}")[0],
    )
founder.publish("last", group_id=group_id)
wait_until(lambda: "last" in admin.get_texts(group_id=group_id), "the message arrives")
print("exclusion status:", admin.send_bytes("DELETE", f"{group_path}/members/{founder.user_id}")[0])
is_excluded = poll_until(lambda: founder.get_group_state(group_id) == "excluded", 10)
report_failures("excluded founders", int(is_excluded))
