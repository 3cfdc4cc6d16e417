"""Steps: a user's phone has a relay, and the laptop only syncs on the LAN. Both list an invitation. The phone accepts it and
writes. The laptop, which was off, declines while it reaches the admin, which holds the phone's message. With --control
the phone has no relay either.

Expected (DUR3, GRP4; protocol/groups "The acceptance wins"): the user stays a member.
Got: after 10 s the decline removes the user, and the phone deletes the chat. A regression of 3edb7e2: 5727263 passes.
Cause: record_acceptance in crates/shardfeed-node/src/app/settings/declines.rs skips `ConfirmDevice` if the accepting device
has used a relay, but update_departure_wait in departure_waits.rs takes the short timeout if the declining one has not.
"""

import sys
import time

from driver import Node, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
admin = Node("admin")
phone = Node("phone", admin, *([] if "--control" in sys.argv else [relay]))
laptop = link_device("laptop", phone, phone)
group_id = admin.call("POST", "/v1/groups", {"name": "tea growers"})["group_id"]
path = f"/v1/groups/{group_id}"
admin.call("POST", f"{path}/members", {"user_id": phone.user_id})
wait_until(
    lambda: all(node.get_group_state(group_id) == "invited" for node in (phone, laptop)),
    "the invitation arrives",
)
laptop.stop()
phone.call("POST", "/v1/groups/join", {"group_id": group_id})
wait_until(lambda: phone.get_group_state(group_id) == "member", "the phone joins")
phone.publish("hello", group_id=group_id)
wait_until(lambda: "hello" in admin.get_texts(), "the message arrives")
time.sleep(3)
phone.stop()
laptop.start(admin)
laptop.call("POST", f"{path}/decline", {})
poll_until(lambda: phone.user_id not in admin.list_member_ids(group_id), 45)
phone.start(admin, laptop)
time.sleep(15)
for node in (phone, laptop):
    print(f"{node.name}: state={node.get_group_state(group_id)}, texts={node.get_texts()}")
report_failures(
    "accepted memberships that the stale decline ended, of 1",
    int(phone.user_id not in admin.list_member_ids(group_id)),
)
