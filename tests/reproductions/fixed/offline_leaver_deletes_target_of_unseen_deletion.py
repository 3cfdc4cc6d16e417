"""Steps: the laptop, offline, revokes the phone, which deletes the user's message through the admin. The user leaves on the
laptop, which then connects.

Expected (DUR8, DEV5, DUR3): the leaver keeps the last copy, and can undo the deletion once it has joined again.
Cause of the bug: the leaver deleted its copy on the receipt of a member that held the message only in erased form.
"""

import time

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
admin, laptop = Node("admin", relay), Node("laptop", relay)
phone = link_device("phone", laptop, relay)
phone_id = phone.get_device_id()
group_id = create_group(admin, laptop)
entry_id = laptop.publish("message", group_id=group_id)["entry_id"]
wait_until(lambda: all("message" in node.get_texts() for node in (phone, admin)), "it arrives")
laptop.stop()
laptop.start()
laptop.call("DELETE", f"/v1/devices/{phone_id}")
phone.call("DELETE", f"/v1/entries/{entry_id}")
wait_until(lambda: "message" not in admin.get_texts(), "the admin erases the message")
phone.stop()
laptop.call("POST", f"/v1/groups/{group_id}/leave", {})
laptop.add_peer(relay)
wait_until(lambda: laptop.user_id not in admin.list_member_ids(group_id), "the departure arrives")
time.sleep(5)
invite = admin.call("POST", f"/v1/groups/{group_id}/members", {"user_id": laptop.user_id})
laptop.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
wait_until(lambda: laptop.get_group_state(group_id) == "member", "the user joins again")
wait_until(lambda: laptop.call("GET", "/v1/late-entries")["entries"], "the deletion is listed")
entry_ids = [entry["entry_id"] for entry in laptop.call("GET", "/v1/late-entries")["entries"]]
laptop.run_command("device", "delete-late", *entry_ids)
poll_until(lambda: "message" in admin.get_texts(), 60)
holders = [node.name for node in (admin, laptop) if "message" in node.get_texts()]
print(f"undone deletions: {len(entry_ids)}, holders after the user has joined again: {holders}")
report_failures("lost messages, of 1", int("admin" not in holders))
