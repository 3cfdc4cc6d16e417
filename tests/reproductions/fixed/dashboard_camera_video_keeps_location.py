"""Steps: upload three videos without keep_metadata, and download them.
1. An MP4 in the layout of Novatek dashboard cameras (Viofo and many others): "freeGPS " blocks lie in mdat between the
   samples of the video track, and a "gps " box in moov lists them. They belong to no track.
2. An MP4 in the layout of Garmin's dashboard cameras: a text track whose binary "PNDM" samples hold the position.
3. A QuickTime file that starts with a "pnot" box, as older cameras write, and has a location in udta.
With --control the first has its position in udta, the second in a "GPS(...)" subtitle, and the third lacks "pnot".
The files are synthetic. `exiftool -ee -GPSPosition` reads the position from such files before and after the upload.

Expected: FIL4. Each loses its position, or is refused with photo_metadata.
Got: status 200, and all three keep it.
Cause: crates/shardfeed-node/src/api/media/isobmff/mod.rs. list_edits calls erase_unreferenced only without a movie, so the
parts of mdat that no kept track names stay (1). mentions_position in media/mod.rs knows only words, so a binary sample
of a text track stays (2). is_container lacks "pnot" and "PICT", so the file counts as a document (3).
"""

import json
import struct
import sys

from driver import Node, report_failures, require

IS_CONTROL = "--control" in sys.argv
FRAME = b"\0\0\0\x0cvideo sample"
FILE_TYPE = b"\0\0\0\x10ftypmp42\0\0\0\0"
USER_LOCATION = b"+27.1234+100.5678/"


def encode_box(box_type: bytes, *parts: bytes) -> bytes:
    content = b"".join(parts)
    return struct.pack(">I", 8 + len(content)) + box_type + content


def encode_track(handler: bytes, sample_format: bytes, offset: int, size: int) -> bytes:
    tables = [
        encode_box(b"stsd", struct.pack(">II", 0, 1), encode_box(sample_format, bytes(78))),
        encode_box(b"stts", struct.pack(">IIII", 0, 1, 1, 1000)),
        encode_box(b"stsc", struct.pack(">IIIII", 0, 1, 1, 1, 1)),
        encode_box(b"stsz", struct.pack(">IIII", 0, 0, 1, size)),
        encode_box(b"stco", struct.pack(">III", 0, 1, offset)),
    ]
    media = [
        encode_box(b"mdhd", bytes(12), struct.pack(">III", 1000, 1000, 0)),
        encode_box(b"hdlr", bytes(8), handler, bytes(13)),
        encode_box(b"minf", encode_box(b"stbl", *tables)),
    ]
    return encode_box(b"trak", encode_box(b"tkhd", bytes(84)), encode_box(b"mdia", *media))


def encode_video(prefix: bytes, extra_data: bytes, *movie_boxes: bytes) -> bytes:
    header = encode_box(b"mvhd", bytes(12), struct.pack(">II", 1000, 1000), bytes(80))
    track = encode_track(b"vide", b"avc1", len(prefix) + 8, len(FRAME))
    movie = encode_box(b"moov", header, track, *movie_boxes)
    return prefix + encode_box(b"mdat", FRAME, extra_data) + movie


def create_videos() -> dict[str, tuple[bytes, bytes]]:
    """Returns each video with the bytes of its position."""
    offset = len(FILE_TYPE) + 8 + len(FRAME)
    location = encode_box(b"\xa9xyz", struct.pack(">HH", len(USER_LOCATION), 0), USER_LOCATION)
    user_data = encode_box(b"udta", location)
    fix = b"ANE\0" + struct.pack("<4f", 2707.404, 10034.068, 20, 90)
    record = bytes(32) + struct.pack("<6I", 8, 30, 15, 26, 12, 24) + fix
    block = encode_box(b"free", b"GPS ", struct.pack("<I", 0x4C), record.ljust(0x8000 - 16, b"\0"))
    index = encode_box(b"gps ", struct.pack(">IIII", 0x101, 1, offset, len(block)))
    position = struct.pack(">ii", int(27.1234 / 180 * 2**31), int(100.5678 / 180 * 2**31))
    text = b"PNDM" + bytes(4) + struct.pack(">HH", 20, 0) + position
    if IS_CONTROL:
        text = position = b"GPS(27.1234,100.5678)"
    sample = struct.pack(">H", len(text)) + text
    text_track = encode_track(b"text", b"text", offset, len(sample))
    preview = b"" if IS_CONTROL else encode_box(b"pnot", bytes(6), b"PICT\0\x01")
    return {
        "Novatek": (encode_video(FILE_TYPE, b"", user_data), USER_LOCATION)
        if IS_CONTROL
        else (encode_video(FILE_TYPE, block, index), fix),
        "Garmin": (encode_video(FILE_TYPE, sample, text_track), position),
        "pnot": (encode_video(preview, b"", user_data), USER_LOCATION),
    }


node, leak_count = Node("phone"), 0
for name, (video, position_bytes) in create_videos().items():
    status, body = node.send_bytes("POST", "/v1/blobs", video)
    require(status == 200 or b"photo_metadata" in body, f"{name}: status {status}: {body}")
    stored = node.download_file(json.loads(body)["blob_id"], node) if status == 200 else b""
    print(f"{name}: status {status}; has the position: {position_bytes in stored}")
    leak_count += position_bytes in stored
report_failures("videos that keep their position", leak_count)
