"""Steps: the admin sends a document, which the mirror confirms. A member sends the same document while offline, and
leaves. Its link returns, the mirror confirms the handover, and the member deletes its copy. The admin then deletes the
first message. With --control, the member's document differs in one byte.

Expected: a leaver hands over its files (DUR8), and a file is deleted only when no held entry names it (FIL3), so the
attachment of the member's message can still be downloaded.
Got: the mirror and the admin delete their copies, and no node holds the file of a message that is still shown.
Cause: by reading, SealedFile::into_download in crates/shardfeed-node/src/app/groups/handover/files.rs skips a file that
is already durable without saving or charging a reference for the offered entry. delete_released_files in
crates/shardfeed-node/src/app/attachments/release.rs then finds none on the mirror, and none with kept_bytes on the
admin.
"""

import os
import sys
import time

from driver import Node, Proxy, create_group, report_failures, set_mirror, wait_until

mirror = Node("mirror", flags=["--relay"])
proxy = Proxy(mirror)
admin, member = Node("admin", mirror), Node("member", proxy)
group_id = create_group(admin, member)
set_mirror(admin, group_id, mirror)
document = b"data" + os.urandom(200_000)
first_entry_id, _ = admin.publish_file(document, group_id)
wait_until(
    lambda: admin.count_stored_elsewhere(group_id=group_id) == 1, "the mirror confirms the document"
)
wait_until(lambda: member.list_timeline(group_id=group_id), "the first message arrives")
proxy.disable()
if "--control" in sys.argv:
    document += b"x"
_, blob_id = member.publish_file(document, group_id)
member.call("POST", f"/v1/groups/{group_id}/leave", {})
proxy.enabled = True
wait_until(
    lambda: not any(member.directory.glob("blobs/*/*")),
    "member deletes its files after the handover",
)
wait_until(lambda: len(admin.list_timeline(group_id=group_id)) == 2, "the second message arrives")
time.sleep(20)
admin.call("DELETE", f"/v1/entries/{first_entry_id}")
time.sleep(10)
print("messages shown:", len(admin.list_timeline(group_id=group_id)))
report_failures(
    "attachments lost after their handover, of 1",
    int(admin.download_file(blob_id, member) != document),
)
