"""Steps: while the admin is offline, one member leaves, which starts an epoch. A second member writes a message, the
mirror confirms it, and that member leaves too, with the mirror's receipt. One byte of an unrelated post in the mirror's
store.sqlite is corrupted, so that its next start rebuilds the store. The admin returns. With --control, the mirror
restarts without the corruption.

Expected: the admin reads the message within 60 s, because a mirror that confirmed a message holds its key package
(MIR5, DUR3), and a rebuild keeps what is readable (OPS9).
Got: the mirror salvages the message but no key package. The admin waits for `key` and the mirror is `active`.
Cause: by reading, key packages are topic records (store_key_package in
crates/shardfeed-node/src/app/groups/mirrors/key_packages.rs), and salvage_data in
crates/shardfeed-store/src/recovery/salvage.rs copies logs and user lists, but no records.
"""

import sys
import time

from driver import Node, create_group, poll_until, report_failures, require, set_mirror, wait_until

is_control = "--control" in sys.argv
mirror = Node("mirror", flags=["--relay"])
admin, author, leaver = Node("admin", mirror), Node("author", mirror), Node("leaver", mirror)
group_id = create_group(admin, author, leaver)
set_mirror(admin, group_id, mirror)
admin.publish("corrupted")
wait_until(lambda: admin.count_stored_elsewhere() == 1, "the mirror confirms the post")
admin.stop()
leaver.call("POST", f"/v1/groups/{group_id}/leave", {})
wait_until(
    lambda: leaver.user_id not in author.list_member_ids(group_id), "the first departure arrives"
)
author.publish("last message", group_id=group_id)
wait_until(
    lambda: author.count_stored_elsewhere(group_id=group_id) == 1, "the mirror confirms the message"
)
author.call("POST", f"/v1/groups/{group_id}/leave", {})
wait_until(
    lambda: not author.call("GET", f"/v1/groups/{group_id}")["waiting_for"],
    "author ends its handover",
)
time.sleep(3)

mirror.stop()
if not is_control:
    store_path = mirror.directory / "store.sqlite"
    with open(store_path, "r+b") as store_file:
        store_file.seek(store_path.read_bytes().index(b'"corrupted"') + 1)
        store_file.write(b"C")
mirror.start()
require(
    is_control or any(mirror.directory.glob("damaged-*")), "the mirror did not rebuild its store"
)
admin.start(mirror)
is_readable = poll_until(lambda: "last message" in admin.get_texts(group_id=group_id), 75)
print("waiting_for:", admin.call("GET", f"/v1/groups/{group_id}")["waiting_for"])
print("mirror_state:", admin.get_mirror_state(group_id))
report_failures("confirmed messages that no member can read, of 1", int(not is_readable))
