"""Steps: a mirror confirms two photos of a member. One byte of an unrelated post in the mirror's store.sqlite is
corrupted, so that its next start rebuilds the store. The members audit it and it is `active`. The member deletes one
photo and leaves, with the mirror's receipt. The admin then replaces the mirror with another relay. With --control, the
mirror restarts without the corruption.

Expected: the removed mirror hands over its files before it deletes the group (DUR8), and deletes each file that no
entry names (FIL3, MIR7).
Got: it hands over no file, so no member can get the remaining photo. Both sealed copies stay on its disk for good,
outside every quota.
Cause: by reading, a mirror's references (REFERENCE_NAMESPACE in crates/shardfeed-node/src/app/attachments/reference.rs)
are volatile, so a rebuild drops them, and a mirror cannot scan for them. build_inventory in
crates/shardfeed-node/src/app/groups/mirrors/audit.rs reports a file as present by its name alone, so no member offers
it again. list_handover_files in crates/shardfeed-node/src/app/groups/handover/files.rs lists only referenced files.
"""

import os
import sys
import time

from driver import Node, create_group, poll_until, report_failures, require, set_mirror, wait_until

is_control = "--control" in sys.argv
new_mirror = Node("new_mirror", flags=["--relay"])
old_mirror = Node("old_mirror", new_mirror, flags=["--relay"])
admin, member = Node("admin", old_mirror), Node("member", old_mirror)
group_id = create_group(admin, member)
set_mirror(admin, group_id, old_mirror)
photo = b"data" + os.urandom(200_000)
_, blob_id = member.publish_file(photo, group_id)
deleted_entry_id, _ = member.publish_file(b"data" + os.urandom(200_000), group_id)
wait_until(
    lambda: member.count_stored_elsewhere(group_id=group_id) == 2, "old_mirror confirms both photos"
)
admin.publish("corrupted")
wait_until(lambda: admin.count_stored_elsewhere() == 1, "old_mirror confirms the post")

old_mirror.stop()
if not is_control:
    store_path = old_mirror.directory / "store.sqlite"
    with open(store_path, "r+b") as store_file:
        store_file.seek(store_path.read_bytes().index(b'"corrupted"') + 1)
        store_file.write(b"C")
old_mirror.start(new_mirror)
require(
    is_control or any(old_mirror.directory.glob("damaged-*")),
    "old_mirror did not rebuild its store",
)
time.sleep(15)
wait_until(lambda: member.get_mirror_state(group_id) == "active", "old_mirror is active")

member.call("DELETE", f"/v1/entries/{deleted_entry_id}")
wait_until(lambda: len(admin.list_timeline(group_id=group_id)) == 1, "the deletion arrives")
admin.stop()
member.call("POST", f"/v1/groups/{group_id}/leave", {})
wait_until(
    lambda: not any(member.directory.glob("blobs/*/*")),
    "member deletes its files after the handover",
)
admin.start(new_mirror)
set_mirror(admin, group_id, new_mirror)
wait_until(lambda: old_mirror.get_group_state(group_id) is None, "old_mirror deletes the group")
poll_until(lambda: not any(old_mirror.directory.glob("blobs/*/*")), 10)
is_lost = not poll_until(lambda: admin.download_file(blob_id, member) == photo, 15)
orphan_count = len(list(old_mirror.directory.glob("blobs/*/*")))
print(f"photo lost: {is_lost}; files left on old_mirror: {orphan_count}")
report_failures("photos lost plus files left on the removed mirror", int(is_lost) + orphan_count)
