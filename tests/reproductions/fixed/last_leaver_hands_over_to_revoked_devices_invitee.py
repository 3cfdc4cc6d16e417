"""Steps: a user with a laptop, a phone and a tablet is the last member of a group. The phone is stolen. The user writes a
message, leaves on the laptop while the tablet is off, and revokes the phone. Then the phone, offline, invites an outsider,
who connects to the relay. With --control the user revokes the phone before leaving.

Expected (GRP2, DEV4, B3): a node that knows of the revocation gives nothing to a user whom only the revoked phone invited.
Got: the laptop hands over the whole group, with the message that the phone never had.
Cause: awaits_sibling_report in crates/shardfeed-node/src/app/groups/handover/empty_groups.rs keeps the copy for the invitees
of the user's other devices. A leaver appends no device removal, so the phone's addition is valid on its roster (by reading).
"""

import sys
import time

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
laptop = Node("laptop", relay)
phone, tablet = link_device("phone", laptop, relay), link_device("tablet", laptop, relay)
phone_path = f"/v1/devices/{phone.get_device_id()}"
group_id = create_group(laptop)
path = f"/v1/groups/{group_id}"
laptop.publish("old", group_id=group_id)
wait_until(lambda: all("old" in node.get_texts() for node in (phone, tablet)), "both join")
time.sleep(2)
phone.stop()
tablet.stop()
laptop.publish("secret", group_id=group_id)
if is_control:
    laptop.call("DELETE", phone_path)
laptop.call("POST", f"{path}/leave", {})
time.sleep(13)
if not is_control:
    laptop.call("DELETE", phone_path)
time.sleep(3)
phone.start()
outsider = Node("outsider", phone)
invite = phone.call("POST", f"{path}/members", {"user_id": outsider.user_id})
outsider.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
wait_until(lambda: "old" in outsider.get_texts(), "the outsider joins through the phone")
time.sleep(1)
phone.kill()
outsider.add_peer(relay)
is_leaked = poll_until(lambda: "secret" in outsider.get_texts(), 50)
report_failures("messages that reached the revoked phone's invitee, of 1", int(is_leaked))
