"""Steps: in a mirrored group, a member on a link of 800 kbit/s sends eight files whose last block of 32 KiB has 1 to 7 bytes
(one file size in 4,700), and a text file of 5 bytes. All become `stored_elsewhere`. The member leaves, hands over to the
mirror and deletes its copies. The other member, who was offline, downloads the files. With --control each file is 8 bytes longer.

Expected (DUR5, DUR8, FIL2, MIR1): every file arrives.
Got: the mirror has zeros in place of the last block of about half of the files, so each download of those is truncated, and no other copy
exists. The file of 5 bytes fails every time; on a fast link, about one in 14 of the others does.
Cause: LocalCopy::retain_block in crates/shardfeed-node/src/app/attachments/copy.rs writes checksums after the stored form,
as level 1 is too, so an unwritten last block reads as zeros. has_hole in crates/shardfeed-core/src/blob.rs finds no hole in
fewer than 8 bytes, and read_checksum takes a zero checksum for a block of release 0.3.0. Download::read_local_blocks
therefore takes the hole for the block whenever read-ahead has not requested it, and verify_file accepts it for the receipt.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

from driver import Node, ShapedProxy, create_group, report_failures, set_mirror, wait_until

mirror = Node("mirror", flags=["--relay"])
author, reader = Node("author", ShapedProxy(mirror, 800, 0.3)), Node("reader", mirror)
group_id = create_group(reader, author)
set_mirror(reader, group_id, mirror)
wait_until(lambda: author.get_mirror_state(group_id) == "active", "the author uses the mirror")
reader.stop()

contents = {}
for block_count in (0, 1, 2, 3, 1, 2, 3, 4, 2):
    size = block_count * 32_768 + (13 if "--control" in sys.argv else 5)
    content = b"x" + os.urandom(size - 1)
    contents[author.publish_file(content, group_id)[1]] = content
wait_until(
    lambda: author.count_stored_elsewhere(group_id=group_id) == len(contents),
    "the mirror confirms the files",
)
author.call("POST", f"/v1/groups/{group_id}/leave-and-delete", {})
wait_until(
    lambda: not any((author.directory / "blobs/own").iterdir()),
    "the author hands over and deletes its files",
)

reader.start(mirror)
wait_until(
    lambda: len(reader.list_timeline(group_id=group_id)) == len(contents), "the messages arrive"
)
downloads = ThreadPoolExecutor(9).map(lambda key: reader.download_file(key, author), contents)
lost_sizes = [
    len(content)
    for content, download in zip(contents.values(), downloads, strict=True)
    if download != content
]
print("sizes of the lost files:", lost_sizes)
report_failures("lost files, of 9", len(lost_sizes))
