"""One batch of short, validly signed runs on a forked log blocks a relay for minutes.

Steps: two devices are linked to a relay. The relay imports a bundle of 450 kB from a mock author: a log that forks at
sequence 1, a branch of 30,720 small entries, and 1,000 different entries that each follow the tip of that branch.
Meanwhile one device publishes a post. With --control, those 1,000 entries follow each other.
Expected: the relay answers /v1/status within 20 s, and the follower has the post within 60 s (SEC1, B4; docs/limits.md
allows 40 ms of input between two commits and 8 branches). The relay may refuse the bundle.
Got: the relay answers no call and serves no link for over 60 s.
Cause: crates/shardfeed-store/src/replica/branches.rs, insert_branch_entries copies the whole parent branch for each
new tip, and only then does rank_branches delete the ninth branch. The quota is checked once per batch (by reading).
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


def build_payload(body: bytes, kind: int = 0, timestamp_ms: int = 1_700_000_000_000) -> bytes:
    return encode_varint(kind) + encode_varint(timestamp_ms) + body


class MockLog:
    """A public log. announcement is the batch record of its shard entry."""

    def __init__(self, author: "MockAuthor", purpose: bytes):
        self.key_pair, self.hashes = generate_key_pair(), [bytes(32)]
        index = compute_hash("shard nibble", author.user_key[1], purpose)[0] >> 4
        descriptor = author.user_key[1] + author.device_key[1] + os.urandom(8) + bytes([index])
        entry = descriptor + b"\1" + encode_bytes(purpose) + b"\0" + self.key_pair[1]
        self.announcement = (
            b"\6" + entry + sign_hash(author.device_key, compute_hash("shard entry", entry))
        )
        self.log_id = compute_hash(
            "leaf id", self.key_pair[1], compute_hash("shard id", descriptor), bytes(5), purpose
        )

    def append_run(self, payloads: list[bytes]) -> bytes:
        """Returns the batch record of an explicit run with payloads."""
        first_sequence = len(self.hashes)
        record = (
            b"\x0c"
            + self.log_id
            + encode_varint(first_sequence)
            + self.hashes[-1] * (first_sequence > 1)
        )
        for sequence, payload in enumerate(payloads, first_sequence):
            digest = compute_blake3(payload) + struct.pack("<I", len(payload))
            self.hashes.append(
                compute_hash(
                    "entry", self.log_id, struct.pack("<Q", sequence), self.hashes[-1], digest
                )
            )
        record += encode_varint(len(payloads)) + b"".join(map(encode_bytes, payloads))
        return record + sign_hash(self.key_pair, self.hashes[-1])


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


def build_stranger_bundle(has_many_tips: bool) -> bytes:
    stranger = MockAuthor()
    log = MockLog(stranger, b"posts")
    batches = [
        stranger.root_records
        + log.announcement
        + log.append_run([build_payload(b'{"text":"other"}')])
    ]
    log.hashes.pop()
    batches += [log.append_run([build_payload(b"{}")] * 1024) for _ in range(30)]
    tips = []
    for index in range(1000):
        tips.append(log.append_run([build_payload(b"{}", timestamp_ms=1_700_000_000_000 + index)]))
        if has_many_tips:
            log.hashes.pop()
    return stranger.build_bundle([*batches, b"".join(tips)])


def import_bundle() -> None:
    with suppress(OSError):
        relay.send_bytes("POST", "/v1/bundles/import", bundle)


relay = Node("relay", flags=("--relay",))
author, follower = Node("author", relay), Node("follower", relay)
follower.follow(author)
author.publish("before")
wait_until(lambda: "before" in follower.get_texts(), "the first post arrives")
bundle = build_stranger_bundle("--control" not in sys.argv)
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
