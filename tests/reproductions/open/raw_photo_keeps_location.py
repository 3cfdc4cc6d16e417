"""Steps: upload a minimal Minolta raw file (MRW) whose Exif data has a GPS position and an owner, and download it. With
--control, the same Exif data is uploaded as a TIFF file, the container of most other raw formats.

Expected: the photo loses its location and owner, or gets 400 `photo_metadata` (FIL4). docs/protocol/files.md says that
a raw file is refused.

Got: status 200, and the stored file has both values. Canon CRW, Sigma X3F and RED R3D files are also stored unchanged.

Cause (by reading): UNSUPPORTED_SIGNATURES in crates/shardfeed-node/src/api/media/mod.rs lacks these formats, so
`select_removal` treats them as documents.
"""

import json
import struct
import sys

from driver import Node, report_failures, require

IS_CONTROL = "--control" in sys.argv
OWNER = b"camera owner\0\0\0\0"
LATITUDE = struct.pack(">6I", 27, 1, 10, 1, 2856, 100)


def encode_directory(*fields: tuple[int, int, int, int]) -> bytes:
    """Encodes a TIFF directory of (tag, type, count, value or offset) fields."""
    return (
        struct.pack(">H", len(fields))
        + b"".join(struct.pack(">HHII", *field) for field in fields)
        + bytes(4)
    )


main_directory = encode_directory((0x013B, 2, len(OWNER), 68), (0x8825, 4, 1, 38))
gps_directory = encode_directory((1, 2, 2, ord("N") << 24), (2, 5, 3, 68 + len(OWNER)))
tiff = b"MM\0*\0\0\0\x08" + main_directory + gps_directory + OWNER + LATITUDE
tiff_block = b"\0TTW" + struct.pack(">I", len(tiff)) + tiff
raw_photo = b"\0MRM" + struct.pack(">I", len(tiff_block)) + tiff_block + bytes(64)

node = Node("node")
status, body = node.send_bytes("POST", "/v1/blobs", tiff if IS_CONTROL else raw_photo)
require(
    status == 200 or b"photo_metadata" in body, f"POST /v1/blobs returned status {status}: {body}"
)
stored = node.download_file(json.loads(body)["blob_id"], node) if status == 200 else b""
print("status:", status)
report_failures(
    "values in the stored file (latitude, owner), of 2", (LATITUDE in stored) + (OWNER in stored)
)
