"""Steps: in a group without a mirror, one member keeps an author's photo and another reads it, which caches it. The
devices of the author and the keeper are lost. The admin returns, and the reader leaves. With --control the reader
stays.

Expected (DUR8): the reader hands over the last copy before deleting it, so the admin can read the photo.
Got: the admin cannot read the photo any more.
Cause, by reading: list_handover_files in crates/shardfeed-node/src/app/groups/handover/files.rs offers only the files
in blobs/own and blobs/replicas, and the group's release deletes cached ones too.
"""

import os
import sys
import time

from driver import Node, create_group, report_failures, require, wait_until

relay = Node("relay", flags=["--relay"])
admin, author, keeper, reader = (
    Node(name, relay) for name in ("admin", "author", "keeper", "reader")
)
group_id = create_group(admin, author, keeper, reader)
time.sleep(2)
admin.stop()
reader.stop()
photo = b"data" + os.urandom(1 << 20)
_, blob_id = author.publish_file(photo, group_id)
wait_until(
    lambda: author.count_stored_elsewhere(group_id=group_id) == 1, "keeper confirms the photo"
)
reader.start(relay)
wait_until(lambda: "photo" in reader.get_texts(group_id=group_id), "reader stores the message")
require(reader.download_file(blob_id, author) == photo, "reader cannot download the photo")
author.kill()
keeper.kill()
admin.start(relay)
wait_until(lambda: "photo" in admin.get_texts(group_id=group_id), "admin stores the message")
if "--control" not in sys.argv:
    reader.call("POST", f"/v1/groups/{group_id}/leave", {})
time.sleep(20)
report_failures("lost photos, of 1", int(admin.download_file(blob_id, author) != photo))
