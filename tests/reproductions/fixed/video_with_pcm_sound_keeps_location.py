"""Steps: upload a QuickTime video without keep_metadata, and download it. It has the layout of a dashboard camera: a frame, a chunk of
uncompressed sound, a "freeGPS " block that no track or index names, and another frame. With --control the sound track lists a size
for each sample, as compressed sound does. The file is synthetic.

Expected: FIL4 and protocol/files.md ("data between the samples of an unfragmented file" is removed), or 400 photo_metadata.
Got: status 200, and the position stays.
Cause: list_track_extents in crates/shardfeed-node/src/api/media/isobmff/movie.rs (1b22ef2) extends every chunk of a track with a
constant sample size to the next chunk. All PCM sound has a constant size. Here the table is exact: 2 bytes, as the sample entry says.
"""

import json
import struct
import sys

from driver import Node, report_failures, require

FILE_TYPE = b"\0\0\0\x10ftypqt  \0\0\0\0"
FRAME, SOUND_SAMPLE_COUNT = b"\0\0\0\x0cvideo sample", 800
POSITION = b"ANE\0" + struct.pack("<4f", 2707.404, 10034.068, 20, 90)


def encode_box(box_type: bytes, *parts: bytes) -> bytes:
    content = b"".join(parts)
    return struct.pack(">I", 8 + len(content)) + box_type + content


def encode_words(*words: int) -> bytes:
    return struct.pack(f">{len(words)}I", *words)


def encode_track(handler: bytes, entry: bytes, offsets: list[int], sizes: list[int]) -> bytes:
    """sizes is the content of the stsz box: the constant size or 0, the count, and the table."""
    tables = [
        encode_box(b"stsd", encode_words(0, 1), entry),
        encode_box(b"stts", encode_words(0, 1, sizes[1], 1)),
        encode_box(b"stsc", encode_words(0, 1, 1, sizes[1] // len(offsets), 1)),
        encode_box(b"stsz", encode_words(0, *sizes)),
        encode_box(b"stco", encode_words(0, len(offsets), *offsets)),
    ]
    media = [
        encode_box(b"mdhd", bytes(12), encode_words(8000, sizes[1], 0)),
        encode_box(b"hdlr", bytes(8), handler, bytes(13)),
        encode_box(b"minf", encode_box(b"stbl", *tables)),
    ]
    return encode_box(b"trak", encode_box(b"tkhd", bytes(84)), encode_box(b"mdia", *media))


sound = b"\x01\x02" * SOUND_SAMPLE_COUNT
record = bytes(32) + struct.pack("<6I", 8, 30, 15, 26, 12, 24) + POSITION
block = encode_box(b"free", b"GPS ", struct.pack("<I", 0x4C), record.ljust(0x8000 - 16, b"\0"))
start = len(FILE_TYPE) + 8
frame_offsets = [start, start + len(FRAME + sound + block)]
sound_entry = encode_box(b"sowt", struct.pack(">6xH8xHH4xI", 1, 1, 16, 8000 << 16))
sound_sizes = [2, SOUND_SAMPLE_COUNT]
if "--control" in sys.argv:
    sound_sizes = [0, SOUND_SAMPLE_COUNT, *[2] * SOUND_SAMPLE_COUNT]
movie = encode_box(
    b"moov",
    encode_box(b"mvhd", bytes(12), encode_words(1000, 1000), bytes(80)),
    encode_track(b"vide", encode_box(b"avc1", bytes(78)), frame_offsets, [0, 2, *[len(FRAME)] * 2]),
    encode_track(b"soun", sound_entry, [start + len(FRAME)], sound_sizes),
)
video = FILE_TYPE + encode_box(b"mdat", FRAME, sound, block, FRAME) + movie

node = Node("phone")
status, body = node.send_bytes("POST", "/v1/blobs", video)
require(status == 200 or b"photo_metadata" in body, f"status {status}: {body}")
stored = node.download_file(json.loads(body)["blob_id"], node) if status == 200 else sound
require(sound in stored, "the sound was erased")
report_failures("videos that keep their position", int(POSITION in stored))
