"""Steps: a phone is recovered by phrase, which it then erases, and is later stolen. A replacement is recovered and
revokes it. Afterwards the replacement follows a user, blocks a user, names itself and creates a group, and a friend
invites the user to another group. The stolen phone stays connected to the relay.
With --control the stolen phone was linked by code instead.

Expected: the revoked phone learns none of these 5 (DEV4).
Got: its API lists the follow, the block, the device name, the new group and the invitation.
Cause, by reading: a device that recovered or claimed the primary role keeps keyring_access for 24 hours of running
time, and a revocation neither replaces the keyring key nor drops it. append_keyring_entry in
crates/shardfeed-node/src/app/identity/keyring.rs seals every later entry to that key, open_keyring_entry opens it, and
insert_recovered_key also gives the revoked device the decryption keys of the live devices.
"""

import sys
import time

from driver import Node, link_device, poll_until, recover_device, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
first, friend, blocked = (Node(name, relay) for name in ("first", "friend", "blocked"))
phrase = first.get_phrase()
first.call("DELETE", "/v1/recovery-phrase")
wait_until(first.is_synced, "the first device syncs")
stolen = (
    link_device("stolen", first, relay)
    if "--control" in sys.argv
    else recover_device("stolen", phrase, relay)
)
time.sleep(2)
first.kill()
replacement = recover_device("replacement", phrase, relay)
replacement.call("DELETE", f"/v1/devices/{stolen.get_device_id()}")
wait_until(lambda: stolen.get_status()["is_removed"], "the stolen phone learns of its revocation")

replacement.follow(friend)
replacement.call("PUT", f"/v1/blocks/{blocked.user_id}", {})
replacement.call("PATCH", f"/v1/devices/{replacement.get_device_id()}", {"name": "replacement"})
replacement.call("POST", "/v1/groups", {"name": "own group"})
group_id = friend.call("POST", "/v1/groups", {"name": "inviting group"})["group_id"]
friend.call("POST", f"/v1/groups/{group_id}/members", {"user_id": replacement.user_id})
wait_until(
    lambda: replacement.get_group_state(group_id) == "invited",
    "the replacement gets the invitation",
)


def read_leaks() -> dict[str, bool]:
    group_names = {group["name"] for group in stolen.list_all("groups")}
    return {
        "follow": bool(stolen.list_all("follows")),
        "block": bool(stolen.list_all("blocks")),
        "device name": any(
            device["name"] == "replacement" for device in stolen.list_all("devices")
        ),
        "group": "own group" in group_names,
        "invitation": "inviting group" in group_names,
    }


poll_until(lambda: all(read_leaks().values()), 20)
print("the revoked phone lists:", read_leaks())
report_failures("later settings and secrets on the revoked phone, of 5", sum(read_leaks().values()))
