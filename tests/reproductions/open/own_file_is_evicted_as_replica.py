"""Steps: a phone keeps another member's photo, and sends a message that names the same blob_id. The member deletes the
first message, sends 14 more photos of 1 MiB and goes offline. The phone lowers store_bytes_max to 12 MiB. With
--control the phone uploads the same bytes before sending.

Expected (STO2, FIL2): the phone keeps the attachment of its own message.
Got: it evicts the file and cannot read its own attachment.
Cause, by reading: start_attempt in crates/shardfeed-node/src/engine/files/replication.rs accepts a copy in
blobs/replicas as durable and never moves it to blobs/own. evict_replicas in
crates/shardfeed-node/src/app/attachments/quota.rs ignores own references.
"""

import os
import sys
import time

from driver import Node, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
phone, member = Node("phone", relay), Node("member", relay)
phone.call("PUT", "/v1/storage", {"store_bytes_max": 40 << 20})
group_id = create_group(phone, member)
photo = b"data" + os.urandom(1 << 20)
entry_id, blob_id = member.publish_file(photo, group_id)
wait_until(lambda: member.count_stored_elsewhere(group_id=group_id) == 1, "phone keeps the photo")
if "--control" in sys.argv:
    phone.upload_file(photo, group_id)
content = {"text": "again", "attachments": [{"blob_id": blob_id}]}
phone.call("POST", "/v1/entries", {"group_id": group_id, "content": content})
wait_until(
    lambda: phone.count_stored_elsewhere(group_id=group_id) == 1, "the second message is confirmed"
)
member.call("DELETE", f"/v1/entries/{entry_id}")
for _ in range(14):
    member.publish_file(b"data" + os.urandom(1 << 20), group_id)
    time.sleep(0.3)
poll_until(lambda: member.count_stored_elsewhere(group_id=group_id) >= 14, 20)
member.stop()
phone.call("PUT", "/v1/storage", {"store_bytes_max": 12 << 20})
time.sleep(15)
print(
    {
        path.name: len(list(path.iterdir()))
        for path in (phone.directory / "blobs").iterdir()
        if path.is_dir()
    }
)
report_failures(
    "own attachments that were evicted, of 1", int(phone.download_file(blob_id, phone) != photo)
)
