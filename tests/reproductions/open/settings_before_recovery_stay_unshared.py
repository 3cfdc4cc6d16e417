"""Steps: a user has a phone and a laptop. The laptop is offline and the phone is lost. A replacement starts from the
phrase without a connection, follows a user, blocks a user and creates a group. It then completes its recovery at the
relay, stays online for 15 s and stops. The laptop returns to the relay.
With --control the replacement makes the 3 changes after the recovery has completed.

Expected: the laptop has the 3 settings within 60 s (DEV10; DEV7: the device can write at once).
Got: it has none until it is online together with the replacement.
Cause, by reading: without a root, append_keyring in crates/shardfeed-node/src/app/identity/keyring.rs seals to no
device. complete_recovery in recovery.rs does not call publish_stored_settings, as complete_pairing does.
"""

import sys
import time

from driver import SCRATCH, Node, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
phone, friend, blocked = (Node(name, relay) for name in ("phone", "friend", "blocked"))
phrase_path = SCRATCH / "phrase"
phrase_path.write_text(phone.get_phrase())
laptop = link_device("laptop", phone, relay)
time.sleep(2)
laptop.stop()
phone.kill()
replacement = Node("replacement", first_flags=("--recover-file", str(phrase_path)))


def change_settings() -> None:
    replacement.follow(friend)
    replacement.call("PUT", f"/v1/blocks/{blocked.user_id}", {})
    replacement.call("POST", "/v1/groups", {"name": "notes"})


def list_missing_settings() -> list[str]:
    return [
        resource for resource in ("follows", "blocks", "groups") if not laptop.list_all(resource)
    ]


if "--control" not in sys.argv:
    change_settings()
replacement.add_peer(relay)
wait_until(lambda: replacement.get_status()["is_linked"], "the recovery completes")
if "--control" in sys.argv:
    change_settings()
time.sleep(15)
replacement.stop()
laptop.start(relay)
poll_until(lambda: not list_missing_settings(), 60)
print("missing:", list_missing_settings())
report_failures("settings missing on the laptop after 60 s, of 3", len(list_missing_settings()))
