"""Steps: a relay of release 0.3.0 ($SHARDFEED_BINARY_0_3_0) mirrors a group. A member sends a photo of 2 MB over a slow link. During the
upload the operator stops the relay for the upgrade, and all nodes start the current release. The author stays online for 62 s, then goes
offline, and the other member opens the photo. With --control the relay runs the current release from the start, and is restarted at the same point.

Expected (OPS11, FIL2, MIR1; files.md: unfinished transfers "resume"): the mirror completes the file, and the other member gets it.
Got: the mirror never keeps that file, across any number of retries and restarts. mirror_state stays "pending", the member gets 404, and the
mirror logs "cannot access blobs/partial/ID: entity not found" at debug level. By reading, a crash or a full disk between the write of the
header and that of its checksum has the same effect in the current release.
Cause: LocalCopy::read_from_area in crates/shardfeed-node/src/app/attachments/copy.rs lets the verifier accept the header before
is_sealed_block_intact rejects it for its missing checksum. The size is then known, so no download requests the header again, and
LocalCopy::persist fails on it each time without removing the partial file.
"""

import os
import sys
import time

from driver import (
    Node,
    ShapedProxy,
    create_group,
    get_binary,
    poll_until,
    report_figure,
    set_mirror,
    wait_until,
)

current_binary = get_binary("shardfeed")
binary = current_binary if "--control" in sys.argv else os.environ["SHARDFEED_BINARY_0_3_0"]
relay = Node("relay", flags=["--relay"], binary=binary)
slow_link = ShapedProxy(relay, 2_000, 0.02)
author, reader = Node("author", slow_link, binary=binary), Node("reader", relay, binary=binary)
group_id = create_group(author, reader)
set_mirror(author, group_id, relay)
wait_until(lambda: author.get_mirror_state(group_id) == "active", "the mirror is active")
reader.stop()
content = b"photo" + os.urandom(2_000_000)
_, blob_id = author.publish_file(content, group_id)
wait_until(lambda: list(relay.directory.glob("blobs/partial/*")), "the upload has started")
time.sleep(1)
for node in (relay, author):
    node.stop()
relay.binary = author.binary = reader.binary = current_binary
relay.start()
author.start(slow_link)

poll_until(lambda: author.count_stored_elsewhere(group_id=group_id) == 1, 62)
print("stored_elsewhere:", author.count_stored_elsewhere(group_id=group_id))
print("mirror_state:", author.get_mirror_state(group_id))
author.stop()
reader.start(relay)
wait_until(lambda: "photo" in reader.get_texts(group_id=group_id), "the message arrives")
has_file = reader.download_file(blob_id, author) == content
report_figure("the other member gets the photo", has_file, has_file)
