"""Steps: a member sends a photo to each of two groups, the first mirror confirms both, and the member leaves while the
admin is offline. The second mirror is on the roster of one group but stopped meanwhile; the admin adds it to the other
group afterwards. All nodes stay online for 65 s, and both mirrors are `active`. The first mirror's disk is then lost.
With --control, the second mirror is online and on both rosters when the photos are sent.

Expected: with two mirrors, wiping one loses nothing (MIR4), because every mirror keeps the group's files (FIL2).
Got: the second mirror has the messages but neither photo, so no node holds them.
Cause: by reading, only a member that has a copy uploads to a mirror (start_audit in
crates/shardfeed-node/src/app/groups/mirrors/audit.rs). Mirrors pass messages and key packages to each other, but never
sealed files. finish_handover in crates/shardfeed-node/src/app/groups/handover/mod.rs ends after one mirror's receipt.
"""

import os
import sys
import time

from driver import Node, create_group, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv


def set_mirrors(group_id: str, *mirrors: Node) -> None:
    admin.call(
        "PUT",
        f"/v1/groups/{group_id}/mirrors",
        {"mirror_ids": [mirror.user_id for mirror in mirrors]},
    )
    for mirror in mirrors:
        wait_until(
            lambda mirror=mirror: mirror.get_group_state(group_id) == "member",
            f"{mirror.name} joins",
        )


def list_mirror_states(group_id: str) -> list[str]:
    members = admin.call("GET", f"/v1/groups/{group_id}/members")["members"]
    return [row["mirror_state"] for row in members if row["role"] == "mirror"]


first_mirror = Node("first_mirror", flags=["--relay"])
second_mirror = Node("second_mirror", first_mirror, flags=["--relay"])
admin, member = Node("admin", first_mirror), Node("member", first_mirror)
group_ids = [create_group(admin, member) for _ in range(2)]
set_mirrors(group_ids[0], first_mirror, second_mirror)
set_mirrors(group_ids[1], first_mirror, *([second_mirror] if is_control else []))
if not is_control:
    second_mirror.stop()
photos = {}
for group_id in group_ids:
    photo = b"data" + os.urandom(200_000)
    photos[member.publish_file(photo, group_id)[1]] = photo
    wait_until(
        lambda group_id=group_id: member.count_stored_elsewhere(group_id=group_id) == 1,
        "a mirror confirms the photo",
    )
time.sleep(3)
# The handover then goes to a mirror.
admin.stop()
for group_id in group_ids:
    member.call("POST", f"/v1/groups/{group_id}/leave", {})
poll_until(lambda: not any((member.directory / "blobs" / "own").iterdir()), 20)
admin.start(first_mirror)
if not is_control:
    second_mirror.start(first_mirror)
    set_mirrors(group_ids[1], first_mirror, second_mirror)
time.sleep(65)
print("mirror states:", [list_mirror_states(group_id) for group_id in group_ids])
for node in (first_mirror, member, admin):
    node.kill()
admin.start(second_mirror)
wait_until(admin.is_synced, "admin syncs with second_mirror")
lost_count = sum(admin.download_file(blob_id, member) != photo for blob_id, photo in photos.items())
report_failures("confirmed photos lost with one of two mirrors, of 2", lost_count)
