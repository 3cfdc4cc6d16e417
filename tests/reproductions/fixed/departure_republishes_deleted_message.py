"""Steps: while the laptop is off, its user deletes a group message on the phone, and every member erases it. The phone is
lost. The laptop revokes it before it has synced. A newcomer joins, and later the user leaves the group on the laptop.
With --control the user stays.

Expected (STO5, DEV5): the message stays deleted. Nobody asked to undo the deletion.
Cause of the bug: a departure published the target of every undecided late deletion again, without a confirmation.
"""

import sys
import time

from driver import Node, create_group, link_device, poll_until, report_failures, require, wait_until

TEXT = "my bank password, sent by mistake"
relay = Node("relay", flags=["--relay"])
admin, laptop, newcomer = (Node(name, relay) for name in ("admin", "laptop", "newcomer"))
phone = link_device("phone", laptop, relay)
phone_id = phone.get_device_id()
group_id = create_group(admin, laptop)
wait_until(lambda: phone.get_group_state(group_id) == "member", "the phone joins")
entry_id = phone.publish(TEXT, group_id=group_id)["entry_id"]
wait_until(lambda: all(TEXT in node.get_texts() for node in (laptop, admin)), "the message arrives")
laptop.stop()
phone.call("DELETE", f"/v1/entries/{entry_id}")
wait_until(lambda: TEXT not in admin.get_texts(), "the admin erases the message")
phone.stop()
laptop.start()
laptop.call("DELETE", f"/v1/devices/{phone_id}")
invite = admin.call("POST", f"/v1/groups/{group_id}/members", {"user_id": newcomer.user_id})
newcomer.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
admin.publish("welcome", group_id=group_id)
wait_until(lambda: "welcome" in newcomer.get_texts(), "the newcomer syncs")
laptop.add_peer(relay)
wait_until(
    lambda: all("welcome" in node.get_texts() for node in (laptop, newcomer)), "the members sync"
)
time.sleep(5)
readers = (admin, newcomer)
require(
    all(TEXT not in node.get_texts() for node in readers),
    "precondition failed: the message is listed",
)
if "--control" not in sys.argv:
    laptop.call("POST", f"/v1/groups/{group_id}/leave", {})
poll_until(lambda: any(TEXT in node.get_texts() for node in readers), 15)
report_failures(
    "deleted messages that members list again, of 2",
    sum(TEXT in node.get_texts() for node in readers),
)
