"""Replacing a phone loses the photos that a former member handed over to it.

Steps: an admin and an author share a group without a mirror. The author sends a photo, which becomes
`stored_elsewhere`, and leaves; its handover completes. A newcomer joins. The admin links a new phone, which syncs and
claims the primary role. 20 s later the new phone retires the old one. Nothing fails, and every node, the old phone
included, stays online. With --control, the old phone is not retired.
Expected: DUR3 and FIL2. Nobody deleted the photo, so both remaining members can download it.
Got: both show the message, and each download gets 404 `file_unavailable`. The only copy is on the retired phone, which
can neither serve it nor be linked again.
Cause: by reading, only the author's devices replace a lost keeper (`review_own_references` in
crates/shardfeed-node/src/app/attachments/mod.rs), and the author has left. A new device fetches only its own user's
files, and a retired device hands nothing over (`is_handing_over` and `answer_handover` in
crates/shardfeed-node/src/app/groups/handover/).
"""

import os
import sys
import time

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
old_phone, author, newcomer = (
    Node("old_phone", relay),
    Node("author", relay),
    Node("newcomer", relay),
)
group_id = create_group(old_phone, author)
photo = b"data" + os.urandom(200_000)
_, blob_id = author.publish_file(photo, group_id)
wait_until(
    lambda: "photo" in author.get_stored_elsewhere_texts(group_id=group_id),
    "the photo is stored elsewhere",
)
author.call("POST", f"/v1/groups/{group_id}/leave", {})
wait_until(
    lambda: author.call("GET", f"/v1/groups/{group_id}")["waiting_for"] is None,
    "the handover completes",
)

invite = old_phone.call("POST", f"/v1/groups/{group_id}/members", {"user_id": newcomer.user_id})
newcomer.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
new_phone = link_device("new_phone", old_phone, relay)
members = (new_phone, newcomer)
wait_until(
    lambda: all("photo" in node.get_texts(group_id=group_id) for node in members),
    "both show the message",
)
new_phone.call("POST", "/v1/devices/primary", {"phrase": old_phone.get_phrase()})
time.sleep(20)
if "--control" not in sys.argv:
    new_phone.call("POST", f"/v1/devices/{old_phone.get_device_id()}/retire", {})
    wait_until(
        lambda: old_phone.get_status()["is_removed"], "the old phone learns of its retirement"
    )
time.sleep(5)

poll_until(lambda: all(node.download_file(blob_id, author) == photo for node in members), 60)
holders = [
    node.name
    for node in (relay, author, old_phone, *members)
    if node.has_bytes_on_disk(photo[:1000])
]
print(f"nodes that have the photo on disk: {holders}")
failure_count = sum(node.download_file(blob_id, author) != photo for node in members)
report_failures("members that show the message and cannot get its photo", failure_count)
