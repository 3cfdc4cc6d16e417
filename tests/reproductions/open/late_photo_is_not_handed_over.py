"""An excluded member never hands over the photo of a message that all members show, and then deletes the only copy.

Steps: an admin, a member and an author share a mirrored group. The author and the member are on a slow LAN without the
relay. The author sends a photo, and the member receives the message; they part before the file is transferred. The
admin excludes the author. The author reconnects to the relay, and 5 s later the member does. All members show the
message as late, and all four nodes stay online. The author deletes the ended chat. With --control, the member
reconnects before the author.
Expected: DUR8 and GRP3. The author hands over the photo before it deletes anything, so the members can download it.
Got: the handover counts as complete without the photo. Every download gets 404 `file_unavailable`, and after the
deletion of the chat no node has the file.
Cause: by reading, `SealedFile::open` and `into_download` in crates/shardfeed-node/src/app/groups/handover/files.rs skip
a file whose entry lies beyond the cut-off and the witnesses known so far, and the receiver still gives a complete
receipt. `finish_handover` in handover/mod.rs stores `is_complete` for good, although a later witness extends what
members show.
"""

import os
import sys
import time
import urllib.error

from driver import (
    Node,
    ShapedProxy,
    create_group,
    poll_until,
    report_failures,
    set_mirror,
    wait_until,
)

relay = Node("relay", flags=["--relay"])
admin, member, author = Node("admin", relay), Node("member", relay), Node("author", relay)
group_id = create_group(admin, member, author)
set_mirror(admin, group_id, relay)
author.publish("first", group_id=group_id)
wait_until(
    lambda: all("first" in node.get_texts(group_id=group_id) for node in (admin, member)),
    "first arrives",
)
wait_until(lambda: author.get_mirror_state(group_id) == "active", "the mirror is active")

member.stop()
author.stop()
member.start()
author.start(ShapedProxy(member, 256, 0.05))
photo = b"data" + os.urandom(2_000_000)
_, blob_id = author.publish_file(photo, group_id)
wait_until(lambda: "photo" in member.get_texts(group_id=group_id), "the member shows the message")
member.stop()
author.stop()
admin.call("DELETE", f"/v1/groups/{group_id}/members/{author.user_id}")
admin.publish("notice", group_id=group_id)
wait_until(
    lambda: "notice" in admin.get_stored_elsewhere_texts(group_id=group_id),
    "the mirror has the exclusion",
)


def start_member() -> None:
    member.start(relay)
    wait_until(lambda: "photo" in admin.get_texts(group_id=group_id), "the admin shows the message")


def start_author() -> None:
    author.start(relay)
    wait_until(
        lambda: author.get_group_state(group_id) == "excluded", "the author learns of the exclusion"
    )


for start_node in (
    (start_member, start_author) if "--control" in sys.argv else (start_author, start_member)
):
    start_node()
    time.sleep(5)

is_available = poll_until(lambda: member.download_file(blob_id, author) == photo, 60)
print(f"the photo is available while its author is online: {is_available}")
try:
    author.call("DELETE", f"/v1/groups/{group_id}")
except urllib.error.HTTPError as error:
    print(f"deleting the chat was refused with status {error.code}")
time.sleep(10)
print(f"the author still has the photo: {author.has_bytes_on_disk(photo[:1000])}")
failure_count = sum(node.download_file(blob_id, author) != photo for node in (admin, member))
report_failures("members that show the message and cannot get its photo", failure_count)
