"""Steps: a user has the relay as default mirror, a follow, a shared group, and an unmirrored group with a note. The
laptop is stolen, and the primary revokes it while offline. After that the laptop blocks the followed user and leaves
both groups, and goes offline for good. The primary, the user's only live device, then reaches the relay. With --control
the user has no default mirror.

Expected: no device applied these changes before the revocation, so none is in force, and GET /v1/late-entries lists
them for a decision (DEV5, DUR3).
Got: the primary that made the revocation applies all of them. It shows both groups as left and deletes their messages,
the only copy of the note included. Neither departure is listed.
Cause, by reading: the mirror of the own-devices group witnesses the laptop's late entries, so accept_late_entries in
crates/shardfeed-node/src/app/groups/late.rs accepts them. apply_entries in visibility.rs imports them as settings.
"""

import sys
import time

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

TEXTS = {"post", "message", "note"}

relay = Node("relay", flags=["--relay"])
primary, friend, member = (Node(name, relay) for name in ("primary", "friend", "member"))
if "--control" not in sys.argv:
    primary.call("PUT", "/v1/default-mirrors", {"mirror_ids": [relay.user_id]})
primary.follow(friend)
friend.publish("post")
group_id = create_group(member, primary)
member.publish("message", group_id=group_id)
notes_id = primary.call("POST", "/v1/groups", {"name": "notes", "mirror_ids": []})["group_id"]
primary.publish("note", group_id=notes_id)
laptop = link_device("laptop", primary, relay)
wait_until(
    lambda: TEXTS <= primary.get_texts() & laptop.get_texts(), "both devices list all entries"
)
time.sleep(5)

primary.stop()
primary.start()
primary.call("DELETE", f"/v1/devices/{laptop.get_device_id()}")
laptop.call("PUT", f"/v1/blocks/{friend.user_id}", {})
for left_id in (group_id, notes_id):
    laptop.call("POST", f"/v1/groups/{left_id}/leave", {})
time.sleep(6)
laptop.kill()
primary.add_peer(relay)
time.sleep(20)
poll_until(lambda: TEXTS <= primary.get_texts(), 45)
print("groups:", {group["name"]: group["state"] for group in primary.list_all("groups")})
print(
    f"blocks: {len(primary.list_all('blocks'))}, entry_count: {primary.get_status()['entry_count']}"
)
print(
    "late entries:",
    sorted(entry["kind"] for entry in primary.call("GET", "/v1/late-entries")["entries"]),
)
report_failures(
    "entries that the revoked laptop removed from the primary, of 3",
    len(TEXTS - primary.get_texts()),
)
