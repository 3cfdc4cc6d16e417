"""Steps: a user has 6 running devices. The primary links and retires 32 more by public key, so the root has 70 entries.
While the 5 others are offline, it follows a user and stops. They return to the relay one at a time.
With --control the root has 6 entries.

Expected: all 5 get the follow (DEV10; devices.md: an entry is sealed to up to 8 live devices).
Got: 2 of them do not.
Cause, by reading: append_keyring in crates/shardfeed-node/src/app/identity/keyring.rs uses list_recipient_devices,
which returns only MAX_LONG_ROOT_RECIPIENTS (4) devices for a root of more than 64 entries.
"""

import os
import sys
import time
import urllib.error

from driver import Node, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
primary, friend = Node("primary", relay), Node("friend", relay)
devices = [link_device(f"device{index}", primary, relay) for index in range(5)]
remaining_count = 0 if "--control" in sys.argv else 32
while remaining_count > 0:
    keys = {"signing_key": os.urandom(32).hex(), "encryption_key": os.urandom(31).hex() + "01"}
    try:
        device_id = primary.call("POST", "/v1/devices", keys)["device_id"]
    except urllib.error.HTTPError as error:
        # About half of all 32-byte strings are not Ed25519 public keys.
        if error.code == 400:
            continue
        raise
    primary.call("POST", f"/v1/devices/{device_id}/retire", {})
    remaining_count -= 1
time.sleep(2)
for device in devices:
    device.stop()
primary.follow(friend)
primary.publish("post")
wait_until(lambda: primary.count_stored_elsewhere() == 1, "the relay stores the primary's logs")
primary.stop()
missing_count = 0
for device in devices:
    device.start(relay)
    wait_until(lambda device=device: "post" in device.get_texts(), f"{device.name} syncs")
    missing_count += not poll_until(lambda device=device: device.list_all("follows"), 30)
    device.stop()
report_failures("live devices without the follow, of 5", missing_count)
