"""Steps: while the phone is off, a user's tablet starts a direct chat with an offline friend and writes a message (with --notes: a
group without other members). The tablet is then switched off. The phone retires it, and after 10 s restarts the chat, because no
live device holds it. The tablet is switched on again and stays online. With --control it is switched on right after the retirement.

Expected: DUR8, DUR3. groups.md, Restart after recovery: "The lost device returns and was not revoked: both histories merge".
handover.md: from a retired device the receiver takes "Everything". The phone, and the friend after accepting, show the message.
Got: neither ever shows it, and the phone reports the chat as up to date. It is lost when the tablet is put away. No fault and no
recovery is needed.
Cause: crates/shardfeed-node/src/app/membership/restart.rs, restart_group does not wait for a retired device, and starts an unrelated
epoch. handover/receiver.rs is_handover_allowed needs shares_epoch, which a restarted group never has with the retired device,
and handover/removed_devices.rs apply_removed_device_transfer takes its operations and keys only while this device is `joining`.
"""

import sys
import time

from driver import Node, link_device, poll_until, report_failures, wait_until

is_control, is_notes = "--control" in sys.argv, "--notes" in sys.argv
relay = Node("relay", flags=["--relay"])
phone, friend = Node("phone", relay), Node("friend", relay)
tablet = link_device("tablet", phone, relay)
tablet_id = tablet.get_device_id()
time.sleep(2)
phone.stop()
friend.stop()
if is_notes:
    group_id = tablet.call("POST", "/v1/groups", {"name": "notes"})["group_id"]
else:
    group_id = tablet.call("POST", "/v1/groups/direct", {"user_id": friend.user_id})["group_id"]
tablet.publish("message", group_id=group_id)
time.sleep(2)
tablet.stop()
phone.start(relay)
wait_until(lambda: phone.get_group_state(group_id) == "joining", "the phone learns of the chat")
phone.call("POST", f"/v1/devices/{tablet_id}/retire", {})
if not is_control:
    poll_until(lambda: phone.get_group_state(group_id) == "member", 25)
tablet.start(relay)
wait_until(lambda: tablet.get_status()["is_removed"], "the tablet learns of its retirement")
wait_until(lambda: phone.get_group_state(group_id) == "member", "the phone joins")
readers = [phone]
if not is_notes:
    friend.start(relay)
    wait_until(lambda: friend.get_group_state(group_id) == "invited", "the invitation arrives")
    friend.call("POST", "/v1/groups/join", {"group_id": group_id})
    wait_until(lambda: friend.get_group_state(group_id) == "member", "the friend joins")
    readers.append(friend)


def count_readers_without_message() -> int:
    return sum("message" not in node.get_texts(group_id=group_id) for node in readers)


poll_until(lambda: count_readers_without_message() == 0, 70)
print("waiting_for on the phone:", phone.call("GET", f"/v1/groups/{group_id}")["waiting_for"])
report_failures("devices that lack the retired tablet's message", count_readers_without_message())
