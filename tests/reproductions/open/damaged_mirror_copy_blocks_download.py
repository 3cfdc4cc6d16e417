"""Steps: a mirror confirms a member's photo. One bit in the middle of its sealed copy flips on disk. The author stays
online, 40 ms from the mirror, and another member of the same relay downloads the photo, retrying for 100 s. With
--control, no bit flips.

Expected: the damaged block is fetched from the author, a reachable holder (FIL1).
Got: every request stalls for 90 s and then ends at the damaged block. The mirror stays `active`, the message stays
stored_elsewhere, and the copy is never repaired.
Cause: by reading, a mirror cannot verify its copy, so it always offers first (handle_query in
crates/shardfeed-node/src/engine/files/serve.rs). After an invalid block, advance_search in
crates/shardfeed-node/src/engine/files/downloads.rs excludes the link for one query, which also excludes the author
behind that link, and then asks the mirror again. It never stops asking for the sealed copy, and nobody tells the
mirror.
"""

import os
import sys
import time

from driver import Node, ShapedProxy, create_group, report_failures, set_mirror, wait_until

mirror = Node("mirror", flags=["--relay"])
author = Node("author", ShapedProxy(mirror, rate_kbit_s=50_000, round_trip_s=0.04))
reader = Node("reader", mirror)
group_id = create_group(author, reader)
set_mirror(author, group_id, mirror)
photo = b"data" + os.urandom(200_000)
_, blob_id = author.publish_file(photo, group_id)
wait_until(
    lambda: author.count_stored_elsewhere(group_id=group_id) == 1, "the mirror confirms the photo"
)
wait_until(lambda: reader.list_timeline(group_id=group_id), "the message arrives")
if "--control" not in sys.argv:
    copy_path = next(mirror.directory.glob("blobs/replicas/*"))
    with open(copy_path, "r+b") as copy_file:
        copy_file.seek(100_000)
        copy_file.write(bytes([copy_path.read_bytes()[100_000] ^ 1]))

start, body = time.monotonic(), b""
while body != photo and (remaining_s := start + 100 - time.monotonic()) > 0:
    try:
        _, body = reader.send_bytes("GET", f"/v1/blobs/{blob_id}", timeout_s=remaining_s)
    except TimeoutError:
        break
    print(f"{len(body)} of {len(photo)} bytes after {time.monotonic() - start:.0f} s")
print("mirror_state:", author.get_mirror_state(group_id))
report_failures(
    "photos that cannot be downloaded while their author is online, of 1", int(body != photo)
)
