"""Steps: an offline device has ten posts, writes two more and is killed. In a copy of its directory, one sector of the last two commits
in store.sqlite-wal is zeroed. That is repeated for each sector.

Expected (OPS9, DUR3): no copy loses one of the ten earlier posts, whose pages have an intact earlier version. A copy whose sector
is not in a frame with one of the two later posts keeps those too.
Got: some copies lost earlier posts, and all that had the damage in the last commit lost its post.
Cause: a rebuild read only the last version of each page, and a damaged last commit was taken for an interrupted one.
"""

import shutil

from driver import SCRATCH, Node, disable_compression, report_failures

disable_compression()

SECTOR_BYTES, WAL_HEADER_BYTES, FRAME_BYTES = 1024, 32, 24 + 2048

device = Node("device")
earlier_texts, later_texts = {f"earlier {index}" for index in range(10)}, {"later 1", "later 2"}
for text in sorted(earlier_texts) + sorted(later_texts):
    device.publish(text)
device.kill()

wal = (device.directory / "store.sqlite-wal").read_bytes()
frame_offsets = range(WAL_HEADER_BYTES, len(wal), FRAME_BYTES)
text_offset = wal.index(b"later 1")
start = FRAME_BYTES + max(
    offset
    for offset in frame_offsets
    if any(wal[offset + 4 : offset + 8]) and offset + FRAME_BYTES <= text_offset
)
failure_count = 0
for offset in range(start // SECTOR_BYTES * SECTOR_BYTES, len(wal), SECTOR_BYTES):
    name, end = f"copy-{offset}", min(offset + SECTOR_BYTES, len(wal))
    shutil.copytree(device.directory, SCRATCH / name)
    (SCRATCH / name / "store.sqlite-wal").write_bytes(
        wal[:offset] + bytes(end - offset) + wal[end:]
    )
    has_later_text = any(
        b"later " in wal[frame_offset : frame_offset + FRAME_BYTES]
        for frame_offset in frame_offsets
        if offset - FRAME_BYTES < frame_offset < end
    )
    copy = Node(name)
    missing = (earlier_texts if has_later_text else earlier_texts | later_texts) - copy.get_texts()
    copy.kill()
    if missing:
        print(f"sector at {offset}: lost {sorted(missing)}")
        failure_count += 1
report_failures("sectors whose damage loses an intact post", failure_count)
