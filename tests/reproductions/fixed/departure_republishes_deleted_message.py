"""Steps: while the laptop is off, its user deletes a group message on the phone, and every member erases it. The phone is
lost. The laptop revokes it before it has synced. A newcomer joins, and later the user leaves the group on the laptop.
With --control the user stays.

Expected (STO5, DEV5): the message stays deleted. Nobody asked to undo the deletion.
Cause of the bug: any remaining member that held the target of an undecided late deletion restored it on the others.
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
laptop.add_peer(relay)
invite = admin.call("POST", f"/v1/groups/{group_id}/members", {"user_id": newcomer.user_id})
newcomer.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
admin.publish("welcome", group_id=group_id)
wait_until(
    lambda: all("welcome" in node.get_texts() for node in (laptop, newcomer)), "the members sync"
)
time.sleep(5)
print("the newcomer lists it before the departure:", TEXT in newcomer.get_texts())
readers = (admin,)
require(
    all(TEXT not in node.get_texts() for node in readers),
    "precondition failed: the message is listed",
)
if "--control" not in sys.argv:
    wait_until(lambda: laptop.call("GET", "/v1/late-entries")["entries"], "the deletion is listed")
    result = laptop.run_command("group", "leave", group_id)
    require(result.returncode != 0, "the user left without a decision")
    entry_ids = [entry["entry_id"] for entry in laptop.call("GET", "/v1/late-entries")["entries"]]
    require(laptop.run_command("device", "ignore-late", *entry_ids).returncode == 0, "no decision")
    laptop.call("POST", f"/v1/groups/{group_id}/leave", {})
poll_until(lambda: all(TEXT in node.get_texts() for node in readers), 15)
report_failures(
    "deleted messages that the admin lists again, of 1",
    sum(TEXT in node.get_texts() for node in readers),
)
