"""Steps: while a follower is offline, a user links a laptop, posts on it and retires it. The relay stores the post. The
phone is lost. The user recovers next to that follower, revokes the phone, and then reaches the relay. The user keeps
all late entries and confirms all suspended devices. With --control the revocation follows the sync with the relay.

Expected: the replacement and a new follower show the laptop's post (DEV7, DEV5; devices.md: a device whose removal is
void "is suspended, like any other that this signer linked").
Got: neither shows it. It is listed as late, but keeping it returns 404 "device is not linked", as do confirming and
revoking the laptop, which the device list omits.
Cause, by reading: adopt_void_devices in crates/shardfeed-node/src/app/identity/revocation.rs adopts only void
certificates whose status is live, and restore_removal returns early for a device that the root lacks.
"""

import sys
import time
import urllib.error

from driver import Node, link_device, poll_until, recover_device, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
phone, follower = Node("phone", relay), Node("follower", relay)
phrase, phone_id = phone.get_phrase(), phone.get_device_id()
follower.follow(phone)
phone.publish("phone post")
wait_until(lambda: "phone post" in follower.get_texts(), "the follower lists the phone's post")
follower.stop()
laptop = link_device("laptop", phone, relay)
laptop.publish("laptop post")
wait_until(lambda: "laptop post" in phone.get_texts(), "the phone lists the laptop's post")
phone.call("POST", f"/v1/devices/{laptop.get_device_id()}/retire", {})
wait_until(lambda: laptop.get_status()["is_removed"], "the retirement spreads")
laptop.kill()
phone.kill()

follower.start()
replacement = recover_device("replacement", phrase, follower)
wait_until(lambda: len(replacement.list_all("devices")) == 2, "the replacement lists the phone")
if "--control" not in sys.argv:
    replacement.call("DELETE", f"/v1/devices/{phone_id}")
replacement.add_peer(relay)
time.sleep(10)
replacement.call("DELETE", f"/v1/devices/{phone_id}")
new_follower = Node("new_follower", relay)
new_follower.follow(phone)
errors = set()


def accept_late_data() -> None:
    try:
        for device in replacement.list_all("devices"):
            if device["needs_review"]:
                replacement.call("POST", f"/v1/devices/{device['device_id']}/confirm", {})
        entry_ids = [
            entry["entry_id"] for entry in replacement.call("GET", "/v1/late-entries")["entries"]
        ]
        replacement.call("POST", "/v1/late-entries/keep", {"entry_ids": entry_ids})
    except urllib.error.HTTPError as error:
        errors.add((error.code, error.read().decode()))


def count_nodes_without_post() -> int:
    accept_late_data()
    return sum("laptop post" not in node.get_texts() for node in (replacement, new_follower))


poll_until(lambda: count_nodes_without_post() == 0, 60)
print(f"listed devices: {len(replacement.list_all('devices'))} of 3; errors: {sorted(errors)}")
report_failures("nodes that cannot show the laptop's post, of 2", count_nodes_without_post())
