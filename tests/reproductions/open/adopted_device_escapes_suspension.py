"""Steps: a primary phone is stolen, and the thief links a device. The user's laptop, which was offline meanwhile,
claims the primary role and then syncs. The user recovers on a replacement phone and revokes the stolen one there. A
member then writes a group message. With --control the laptop syncs before it claims the role.

Expected: the revocation suspends the thief's device, which does not get the message (DEV6, DEV4).
Got: the replacement lists the thief's device as live and as linked by the laptop. It is not among the
unreviewed_device_ids, and it reads the message.
Cause, by reading: settle_root_fork in crates/shardfeed-node/src/app/identity/root.rs copies the device from the losing
branch, and record_adoption in revocation.rs saves its true linker only in the laptop's local store. On every other
device list_linkers takes the signer of the SettleFork entry for the linker.
"""

import sys
import time

from driver import (
    Node,
    create_group,
    link_device,
    poll_until,
    recover_device,
    report_failures,
    wait_until,
)

relay = Node("relay", flags=["--relay"])
phone, member = Node("phone", relay), Node("member", relay)
phrase, phone_id = phone.get_phrase(), phone.get_device_id()
phone.call("DELETE", "/v1/recovery-phrase")
group_id = create_group(member, phone)
laptop = link_device("laptop", phone, relay)
wait_until(lambda: laptop.get_group_state(group_id) == "member", "the laptop joins the group")
laptop.stop()
thief = link_device("thief", phone, relay)
wait_until(
    lambda: thief.get_group_state(group_id) == "member", "the thief's device joins the group"
)
phone.kill()

laptop.start()
if "--control" not in sys.argv:
    laptop.call("POST", "/v1/devices/primary", {"phrase": phrase})
laptop.add_peer(relay)
wait_until(lambda: len(laptop.list_all("devices")) == 3, "the laptop lists the thief's device")
if "--control" in sys.argv:
    laptop.call("POST", "/v1/devices/primary", {"phrase": phrase})
time.sleep(3)
replacement = recover_device("replacement", phrase, relay)
wait_until(
    lambda: replacement.get_group_state(group_id) == "member", "the replacement joins the group"
)
replacement.call("DELETE", f"/v1/devices/{phone_id}")
time.sleep(10)
member.publish("later message", group_id=group_id)
wait_until(lambda: "later message" in replacement.get_texts(), "the replacement lists the message")
has_message = poll_until(lambda: "later message" in thief.get_texts(), 15)
record = next(
    row for row in replacement.list_all("devices") if row["device_id"] == thief.get_device_id()
)
print(
    f"state {record['state']}, linked_by is the phone: {record['linked_by'] == phone_id}, has message: {has_message}"
)
report_failures(
    "devices of the thief that keep their access, of 1",
    int(has_message or record["state"] == "live"),
)
