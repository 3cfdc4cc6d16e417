"""Steps: upload an animated WebP file whose Exif orientation is 6, and download it. With --control, the file has one
frame.

Expected: a photo keeps its orientation (FIL4).

Got: the stored file has no EXIF chunk, so a viewer that applies the orientation shows it rotated by 90 degrees.

Cause: not traced beyond `strip_image` in crates/shardfeed-node/src/api/media/photo.rs, which removes the EXIF chunk and
relies on `read_exif` and `set_exif` to write the orientation again.
"""

import base64
import sys

from driver import Node, report_failures

IS_CONTROL = "--control" in sys.argv
ANIMATED_WEBP = (
    "UklGRqwAAABXRUJQVlA4WAoAAAAKAAAAAwAAAQAAQU5JTQYAAAAAAAAAAABBTk1GKAAAAAAAAAAAAAMAAAEAAAAAAAJWUDhMDwAAAC8DQAAA"
    "BxD9j/4HIqL/AQBBTk1GKAAAAAAAAAAAAAMAAAEAAAAAAABWUDhMDwAAAC8DQAAABxDR//4HIqL/AQBFWElGIAAAAEV4aWYAAE1NACoAAAAI"
    "AAEBEgADAAAAAQAGAAAAAAAA"
)
STILL_WEBP = (
    "UklGRlAAAABXRUJQVlA4WAoAAAAIAAAAAwAAAQAAVlA4TA8AAAAvA0AAAAcQ/Y/+ByKi/wEARVhJRhoAAABNTQAqAAAACAABARIAAwAAAAEA"
    "BgAAAAAAAA=="
)
# The TIFF field for orientation 6, in both byte orders.
ORIENTATION_FIELDS = (bytes.fromhex("01120003000000010006"), bytes.fromhex("12010300010000000600"))
EXIF_FLAG = 0x08

node = Node("node")
stored = node.download_file(
    node.upload_file(base64.b64decode(STILL_WEBP if IS_CONTROL else ANIMATED_WEBP)), node
)
has_field = any(field in stored for field in ORIENTATION_FIELDS)
has_flag = stored[12:16] == b"VP8X" and bool(stored[20] & EXIF_FLAG)
print(f"orientation field: {has_field}, Exif flag in VP8X: {has_flag}")
report_failures("pictures that lost their orientation, of 1", int(not (has_field and has_flag)))
