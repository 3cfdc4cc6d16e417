"""Steps: a member sends a photo, which the mirror keeps and the admin opens. While the member is offline, the admin
hides that member's messages and the member deletes the photo. The member's link returns. With --control, nothing is
hidden.

Expected: a deletion erases the payload on every honest peer (STO5), and its file with it (FIL3).
Got: after 60 s the admin's device still has the photo in plaintext, and the mirror its sealed copy.
Cause: by reading, update_log_visibility in crates/shardfeed-node/src/app/groups/visibility.rs gives a hidden author's
log a visible limit of 0, and insert_deletion_proof in crates/shardfeed-store/src/replica/tombstones.rs suspends every
tombstone beyond that limit.
"""

import os
import sys

from driver import Node, Proxy, create_group, poll_until, report_failures, set_mirror, wait_until


def count_copies() -> int:
    return sum(len(list(node.directory.glob("blobs/*/*"))) for node in (admin, mirror))


mirror = Node("mirror", flags=["--relay"])
proxy = Proxy(mirror)
admin, member = Node("admin", mirror), Node("member", proxy)
group_id = create_group(admin, member)
set_mirror(admin, group_id, mirror)
photo = b"data" + os.urandom(50_000)
entry_id, blob_id = member.publish_file(photo, group_id)
wait_until(
    lambda: member.count_stored_elsewhere(group_id=group_id) == 1, "the mirror confirms the photo"
)
wait_until(lambda: admin.download_file(blob_id, member) == photo, "admin downloads the photo")
proxy.disable()
if "--control" not in sys.argv:
    admin.call("PUT", f"/v1/groups/{group_id}/hidden/authors/{member.user_id}")
member.call("DELETE", f"/v1/entries/{entry_id}")
proxy.enabled = True
poll_until(lambda: count_copies() == 0, 65)
report_failures("copies of the deleted photo, of 2", count_copies())
