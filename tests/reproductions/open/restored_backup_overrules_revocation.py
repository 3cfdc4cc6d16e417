"""Steps: a phone starts a recovery offline and is backed up. It completes the recovery. The user later recovers on a
laptop and revokes the phone. Ten minutes later by its clock, the phone's backup is restored and started next to an
unrelated phone, and then reaches the relay. Nobody enters the phrase. --control takes the backup after the recovery.

Expected: the laptop stays the primary, and the restored copy stays revoked and gets no later message (DEV4, DEV8,
B3).
Got: the restored copy becomes the primary by itself, and the laptop no longer lists it as revoked. It had not read
the later message after 30 s.
Cause: by reading, the backup contains takeover_phrase, so check_stalled_root_fetch in
crates/shardfeed-node/src/app/identity/recovery.rs starts a new chain with a greater delegation number for the
revoked device id.
"""

import shutil
import sys
import time

from driver import SCRATCH, Node, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
first_device, admin = Node("first_device", relay), Node("admin", relay)
group_id = create_group(admin, first_device)
first_device.publish("post")
wait_until(lambda: "post" in relay.get_texts(), "the relay stores the post")
phrase_path, backup_path = SCRATCH / "phrase", SCRATCH / "backup"
phrase_path.write_text(first_device.get_phrase())
recovery_flags = ("--recover-file", str(phrase_path))
first_device.stop()

phone = Node("phone", first_flags=recovery_flags)
if "--control" not in sys.argv:
    phone.call("POST", "/v1/backups", {"output_directory": str(backup_path)})
phone.add_peer(relay)
wait_until(
    lambda: phone.get_status()["is_linked"] and phone.get_group_state(group_id) == "member",
    "the phone recovers",
)
if "--control" in sys.argv:
    phone.call("POST", "/v1/backups", {"output_directory": str(backup_path)})
phone_id = phone.get_device_id()
phone.stop()

laptop = Node("laptop", relay, first_flags=recovery_flags)
wait_until(
    lambda: laptop.get_status()["is_linked"] and laptop.get_group_state(group_id) == "member",
    "the laptop recovers",
)
phrase_path.unlink()
laptop.call("DELETE", f"/v1/devices/{phone_id}")
laptop.publish("after the revocation", group_id=group_id)
wait_until(lambda: "after the revocation" in admin.get_texts(), "the admin gets the revocation")

shutil.rmtree(phone.directory)
shutil.copytree(backup_path, phone.directory)
phone.clock_offset_s = 600
relay.stop()
phone.start(Node("stranger"))
poll_until(lambda: phone.get_status()["is_linked"], 20)
relay.start()
phone.add_peer(relay)
wait_until(laptop.is_synced, "the laptop reconnects")
time.sleep(30)
devices = {device["device_id"]: device for device in laptop.list_all("devices")}
violations = {
    "the laptop is not the primary": not devices.get(laptop.get_device_id(), {}).get("is_primary"),
    "the phone is not revoked": devices[phone_id]["state"] != "revoked",
    "the phone reads the later message": "after the revocation" in phone.get_texts(),
}
print(violations)
report_failures("violations, of 3", sum(violations.values()))
