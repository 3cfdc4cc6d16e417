"""Validly signed device proofs of one free identity block a relay for minutes.

Steps: two devices are linked to a relay. The relay imports a bundle of 590 kB from a mock author: one root entry of
75 kB under delegation 1, and 900 proofs of revoked devices. Meanwhile one device publishes a post.
With --control, the proofs name live devices.
Expected: the relay answers /v1/status within 20 s, and the follower has the post within 60 s (SEC1, B4; docs/limits.md
allows 40 ms of input between two commits). The relay may refuse the bundle.
Got: the import takes about 100 s, one call waits over 40 s, and the post misses 60 s. With 300 proofs it takes 12 s.
Cause: crates/shardfeed-store/src/replica/devices.rs, merge_certificate calls list_tracked_certificates for each
revocation under a later delegation. That reads, parses and hashes every stored certificate of the user, each with its
own copy of the root entry. Nothing limits their number or the work for one batch (by reading).
"""

import hashlib
import os
import struct
import sys
import threading
import time
from contextlib import suppress

from driver import Node, poll_until, report_failures, wait_until

# A mock author. It follows docs/protocol/tree.md, batches.md and bundles.md.

BLAKE3_IV = [
    0x6A09E667,
    0xBB67AE85,
    0x3C6EF372,
    0xA54FF53A,
    0x510E527F,
    0x9B05688C,
    0x1F83D9AB,
    0x5BE0CD19,
]
BLAKE3_LANES = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15)]
BLAKE3_LANES += [(0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]
FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME)
BASE_X = 15112221349535400772501151409588531511454012693041857206046113283949847762202


def compress_block(
    chaining_value: list[int], words, counter: int, length: int, flags: int
) -> list[int]:
    state = [*chaining_value, *BLAKE3_IV[:4], counter, 0, length, flags]
    for _ in range(7):
        for index, (a, b, c, d) in enumerate(BLAKE3_LANES):
            for word, first_shift, second_shift in (
                (words[2 * index], 16, 12),
                (words[2 * index + 1], 8, 7),
            ):
                state[a] = (state[a] + state[b] + word) & 0xFFFFFFFF
                state[d] = (state[d] ^ state[a]) * 0x100000001 >> first_shift & 0xFFFFFFFF
                state[c] = (state[c] + state[d]) & 0xFFFFFFFF
                state[b] = (state[b] ^ state[c]) * 0x100000001 >> second_shift & 0xFFFFFFFF
        words = [words[index] for index in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
    return [state[index] ^ state[index + 8] for index in range(8)]


def hash_subtree(data: bytes, chunk_index: int, root_flag: int) -> list[int]:
    if len(data) > 1024:
        split = 1 << (len(data) - 1).bit_length() - 1
        words = hash_subtree(data[:split], chunk_index, 0) + hash_subtree(
            data[split:], chunk_index + split // 1024, 0
        )
        return compress_block(BLAKE3_IV, words, 0, 64, 4 | root_flag)
    chaining_value = BLAKE3_IV
    for offset in range(0, max(len(data), 1), 64):
        block = data[offset : offset + 64]
        flags = (offset == 0) | (2 | root_flag if offset + 64 >= len(data) else 0)
        words = struct.unpack("<16I", block.ljust(64, b"\0"))
        chaining_value = compress_block(chaining_value, words, chunk_index, len(block), flags)
    return chaining_value


def compute_blake3(data: bytes) -> bytes:
    return struct.pack("<8I", *hash_subtree(data, 0, 8))


def compute_hash(label: str, *parts: bytes) -> bytes:
    return compute_blake3(f"shardfeed v1 {label}\0".encode() + b"".join(parts))


def add_points(first: tuple[int, int], second: tuple[int, int]) -> tuple[int, int]:
    (x1, y1), (x2, y2) = first, second
    product = CURVE_D * x1 * x2 * y1 * y2 % FIELD_PRIME
    return (
        (x1 * y2 + x2 * y1) * pow(1 + product, -1, FIELD_PRIME) % FIELD_PRIME,
        (y1 * y2 + x1 * x2) * pow(1 - product, -1, FIELD_PRIME) % FIELD_PRIME,
    )


def generate_key_pair() -> tuple[int, bytes]:
    """Returns a random Ed25519 scalar and its encoded point."""
    scalar = int.from_bytes(os.urandom(64), "little") % GROUP_ORDER
    result, point = (0, 1), (BASE_X, 4 * pow(5, -1, FIELD_PRIME))
    for bit in range(253):
        result, point = (
            add_points(result, point) if scalar >> bit & 1 else result,
            add_points(point, point),
        )
    return scalar, (result[1] | (result[0] & 1) << 255).to_bytes(32, "little")


def sign_hash(key_pair: tuple[int, bytes], message: bytes) -> bytes:
    nonce, commitment = generate_key_pair()
    challenge = int.from_bytes(
        hashlib.sha512(commitment + key_pair[1] + message).digest(), "little"
    )
    return commitment + ((nonce + challenge * key_pair[0]) % GROUP_ORDER).to_bytes(32, "little")


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_bytes(data: bytes) -> bytes:
    return encode_varint(len(data)) + data


class MockAuthor:
    """A user with one device. root_records holds the batch records of its root entry and its certificate."""

    def __init__(self):
        self.user_key, self.device_key = generate_key_pair(), generate_key_pair()
        self.user_id = self.user_key[1].hex()
        signature = sign_hash(
            self.user_key, compute_hash("delegation", bytes(4), self.device_key[1])
        )
        entry = self.user_key[1] + b"\1\0" + self.device_key[1] + signature + os.urandom(32)
        entry += sign_hash(self.device_key, compute_hash("root entry", entry))
        self.root_records = b"\1" + entry + b"\2" + entry + b"\0"

    def build_bundle(self, batches: list[bytes]) -> bytes:
        data = b"shardfeed bundle\1" + os.urandom(32)
        for batch in batches:
            frame = b"\0\0" + self.user_key[1] + encode_bytes(batch)
            data += struct.pack("<I", len(frame)) + frame
        return data + struct.pack("<I", 33) + b"\2" + compute_blake3(data)


def build_device_table(records: list[bytes]) -> tuple[bytes, list[tuple[bytes, list[bytes]]]]:
    """Returns the root of the crit-bit trie over the sorted records, and each record with its path."""
    if len(records) == 1:
        return compute_hash("device leaf", records[0]), [(records[0], [])]
    shift = (
        int.from_bytes(records[0][:32], "big") ^ int.from_bytes(records[-1][:32], "big")
    ).bit_length() - 1
    split = sum(not int.from_bytes(record[:32], "big") >> shift & 1 for record in records)
    (left, left_proofs), (right, right_proofs) = map(
        build_device_table, (records[:split], records[split:])
    )
    bit_index = bytes([255 - shift])
    proofs = [(record, [bit_index + right, *path]) for record, path in left_proofs]
    proofs += [(record, [bit_index + left, *path]) for record, path in right_proofs]
    return compute_hash("device node", bit_index, left, right), proofs


def build_certificate_batches(
    author: MockAuthor, batch_count: int, status: bytes, cutoff_count: int
) -> list[bytes]:
    """Returns batches of 300 proofs of devices with status, under one root entry with cutoff_count cut-offs."""
    records = sorted(os.urandom(64) + status for _ in range(300 * batch_count))
    table_root, paths = build_device_table(records)
    proofs = [record + encode_varint(len(path)) + b"".join(path) + b"\0" for record, path in paths]
    signature = sign_hash(
        author.user_key, compute_hash("delegation", struct.pack("<I", 1), author.device_key[1])
    )
    entry = (
        author.user_key[1]
        + b"\2\1"
        + author.device_key[1]
        + signature
        + os.urandom(32)
        + table_root
    )
    cutoffs = sorted(os.urandom(8) + b"\1" + os.urandom(16) for _ in range(cutoff_count))
    entry += b"\2" + os.urandom(32) + encode_varint(cutoff_count) + b"".join(cutoffs)
    entry += sign_hash(author.device_key, compute_hash("root entry", entry))
    return [
        b"\2" + entry + b"\1" + b"\3".join(proofs[start : start + 300])
        for start in range(0, len(proofs), 300)
    ]


def import_bundle() -> None:
    with suppress(OSError):
        relay.send_bytes("POST", "/v1/bundles/import", bundle)


relay = Node("relay", flags=("--relay",))
author, follower = Node("author", relay), Node("follower", relay)
follower.follow(author)
author.publish("before")
wait_until(lambda: "before" in follower.get_texts(), "the first post arrives")
stranger = MockAuthor()
bundle = stranger.build_bundle(
    build_certificate_batches(stranger, 3, b"\0" if "--control" in sys.argv else b"\2\0", 3000)
)
importer = threading.Thread(target=import_bundle, daemon=True)
importer.start()

deadline, post_count, longest_call_s, is_delivered = time.monotonic() + 90, 0, 0, True
while (
    is_delivered
    and longest_call_s < 20
    and time.monotonic() < deadline
    and (importer.is_alive() or post_count == 0)
):
    post_count += 1
    text, start = f"post {post_count}", time.monotonic()
    author.publish(text)
    with suppress(OSError):
        relay.call("GET", "/v1/status", timeout_s=60)
    longest_call_s = max(longest_call_s, time.monotonic() - start)
    is_delivered = poll_until(
        lambda text=text: text in follower.get_texts(), start + 60 - time.monotonic()
    )
print(
    f"longest call of /v1/status: {longest_call_s:.0f} s; last post delivered within 60 s: {is_delivered}"
)
report_failures("missed deadlines", (longest_call_s >= 20) + (not is_delivered))
