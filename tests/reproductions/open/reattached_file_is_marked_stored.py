"""Steps: in a group of two, the author sends a video of 9 MiB, which no node keeps for another user. The other member
opens it and sends a message that names the same blob_id. The author then deletes the first message. Both stay online
for 60 s, and then the sender goes offline. With --control, the sender uploads the same bytes before sending.

Expected: stored_elsewhere means that a peer confirmed each attachment (DUR5).
Got: the second message is marked although no node was asked to keep its file. The author deletes its copy, and the mark
stays.
Cause: by reading, start_attempt in crates/shardfeed-node/src/engine/files/replication.rs fetches the file from the
device's own cache into blobs/own, and advance_replication then records Keeper::Device for any completed fetch, whoever
supplied the blocks. With a keeper on record, no reader is asked.
"""

import os
import sys
import time

from driver import Node, create_group, poll_until, report_failures, require, wait_until

relay = Node("relay", flags=["--relay"])
author, sender = Node("author", relay), Node("sender", relay)
group_id = create_group(author, sender)
video = b"data" + os.urandom(9 << 20)
entry_id, blob_id = author.publish_file(video, group_id)
wait_until(lambda: sender.list_timeline(group_id=group_id), "the message arrives")
require(sender.download_file(blob_id, author) == video, "sender cannot download the video")
if "--control" in sys.argv:
    sender.upload_file(video, group_id)
content = {"text": "again", "attachments": [{"blob_id": blob_id}]}
sender.call("POST", "/v1/entries", {"group_id": group_id, "content": content})
poll_until(lambda: sender.count_stored_elsewhere(group_id=group_id) == 1, 10)
author.call("DELETE", f"/v1/entries/{entry_id}")
time.sleep(60)
is_marked = sender.count_stored_elsewhere(group_id=group_id) == 1
sender.stop()
is_available = author.download_file(blob_id, sender) == video
print(f"stored_elsewhere: {is_marked}; available without the sender: {is_available}")
report_failures(
    "files marked stored_elsewhere that no other node holds, of 1",
    int(is_marked and not is_available),
)
