"""Steps: a user moves the data directory from an old computer to a new one by copying it, and both run (DEV12). The old
one saves a message while it is offline. Later the user leaves the group on the new one. The old one then connects.
With --control the user leaves on a linked device instead of a copy.

Expected (DUR8, DUR3, GRP3, DEV12): the old computer hands the message over before it deletes it.
Got: the admin declines the message, which was written before the departure, and the old computer deletes the only copy.
Cause: find_departure_limit in crates/shardfeed-node/src/app/handover/logs.rs takes the copy's cut-offs for those
of the original, because both have one device id. The receipt WithoutLateEntries lets a leaver delete.
"""

import shutil
import sys
import time

from driver import SCRATCH, Node, create_group, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
admin, old = Node("admin", relay), Node("old", relay)
group_id = create_group(admin, old)
path = f"/v1/groups/{group_id}"
old.publish("first", group_id=group_id)
wait_until(lambda: "first" in admin.get_texts(), "the first message arrives")
if "--control" in sys.argv:
    new = link_device("new", old, relay)
    wait_until(lambda: "first" in new.get_texts(), "the linked device joins")
    old.stop()
else:
    old.stop()
    shutil.copytree(old.directory, SCRATCH / "new")
    new = Node("new", relay)
old.start()
old.publish("unsent", group_id=group_id)
time.sleep(3)
new.call("POST", f"{path}/leave-and-delete", {})
wait_until(lambda: old.user_id not in admin.list_member_ids(group_id), "the departure arrives")
time.sleep(2)
old.add_peer(relay)
wait_until(lambda: old.get_group_state(group_id) in ("left", None), "the old computer learns of it")
is_delivered = poll_until(lambda: "unsent" in admin.get_texts(), 40)
print(f"old computer's waiting_for: {old.get_waiting_reason(group_id)}")
if not is_delivered:
    invite = admin.call("POST", f"{path}/members", {"user_id": old.user_id})
    old.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
    wait_until(lambda: "first" in old.get_texts(), "the user joins again")
    poll_until(lambda: "unsent" in old.get_texts(), 10)
holders = [node.name for node in (admin, old, new) if "unsent" in node.get_texts()]
print(f"holders: {holders}")
report_failures("lost messages, of 1", int(not holders))
