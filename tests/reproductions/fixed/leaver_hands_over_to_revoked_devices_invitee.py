"""Steps: a user with a laptop and a phone is an admin of a group whose other member is offline. The phone is stolen. On the
laptop the user writes a message, leaves, and revokes the phone. Then the phone, offline, invites an outsider, who connects
to the relay and goes away. Last, the member returns. With --control the user revokes the phone before leaving.

Expected (GRP2, DEV4, DUR8): the laptop gives nothing to a user whom only the revoked phone invited, and keeps the message
for the member.
Got: the outsider reads the message. The laptop accepts its receipt and deletes the copy.
Cause (by reading): a leaver appends no device removal, so the phone's addition is valid on its roster, and find_current_peer
in crates/shardfeed-node/src/app/handover/mod.rs takes the outsider for a member.
"""

import sys
import time

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
laptop, member = Node("laptop", relay), Node("member", relay)
phone = link_device("phone", laptop, relay)
phone_path = f"/v1/devices/{phone.get_device_id()}"
group_id = create_group(laptop, member)
path = f"/v1/groups/{group_id}"
laptop.publish("old", group_id=group_id)
wait_until(lambda: all("old" in node.get_texts() for node in (phone, member)), "it arrives")
time.sleep(2)
phone.stop()
member.stop()
laptop.publish("secret", group_id=group_id)
if is_control:
    laptop.call("DELETE", phone_path)
laptop.call("POST", f"{path}/leave-and-delete", {})
if not is_control:
    laptop.call("DELETE", phone_path)
time.sleep(13)
phone.start()
outsider = Node("outsider", phone)
invite = phone.call("POST", f"{path}/members", {"user_id": outsider.user_id})
outsider.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
wait_until(lambda: "old" in outsider.get_texts(), "the outsider joins through the phone")
time.sleep(1)
phone.kill()
outsider.add_peer(relay)
is_leaked = poll_until(lambda: "secret" in outsider.get_texts(), 35)
time.sleep(4)
outsider.stop()
print(f"leaked: {is_leaked}, laptop's waiting_for: {laptop.get_waiting_reason(group_id)}")
member.start(relay)
is_delivered = poll_until(lambda: "secret" in member.get_texts(), 62)
print(
    f"delivered: {is_delivered}, outsider listed: {outsider.user_id in member.list_member_ids(group_id)}"
)
report_failures("leaks and losses, of 2", is_leaked + (not is_delivered))
