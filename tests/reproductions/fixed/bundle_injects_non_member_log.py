"""A non-member's bundle puts its own log into a group, on every member and on the mirror.

Steps: a new identity that has seen somebody else's invite code announces a message log in that group and signs 1.2 MB
of entries. It seals them into a bundle under the control key. One member imports the bundle, and then posts.
With --control, the bundle is sealed under a random key.
Expected: no node stores the log (DEL7, B4, SEC1). docs/protocol/bundles.md seals
message batches under the sync key, and says that an import verifies every record as a sync does.
Got: both members and the mirror store it.
Cause: crates/shardfeed-node/src/bundle/import.rs, store_batch accepts a batch of any group of this device under any key
that opened the block, and nothing checks its author against the roster (by reading).
"""

import base64
import hashlib
import os
import struct
import sys
import time

from driver import Node, create_group, disable_compression, report_failures, set_mirror

disable_compression()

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
    return [left ^ right for left, right in zip(state, state[8:] + chaining_value)]


def hash_subtree(data: bytes, chunk_index: int, root_flag: int) -> list[int]:
    if len(data) > 1024:
        split = 1 << (len(data) - 1).bit_length() - 1
        words = hash_subtree(data[:split], chunk_index, 0) + hash_subtree(
            data[split:], chunk_index + split // 1024, 0
        )
        return compress_block(BLAKE3_IV, words, 0, 64, 4 | root_flag)[:8]
    chaining_value = BLAKE3_IV
    for offset in range(0, max(len(data), 1), 64):
        block = data[offset : offset + 64]
        flags = (offset == 0) | (2 | root_flag if offset + 64 >= len(data) else 0)
        words = struct.unpack("<16I", block.ljust(64, b"\0"))
        chaining_value = compress_block(chaining_value, words, chunk_index, len(block), flags)[:8]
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
    """A user with one device."""

    def __init__(self):
        self.user_key, self.device_key = generate_key_pair(), generate_key_pair()
        self.user_id = self.user_key[1].hex()
        signature = sign_hash(
            self.user_key, compute_hash("delegation", bytes(4), self.device_key[1])
        )
        entry = self.user_key[1] + b"\1\0" + self.device_key[1] + signature + os.urandom(32)
        entry += sign_hash(self.device_key, compute_hash("root entry", entry))
        self.certificate = entry + b"\0"


def compute_keyed_output(key: bytes, label: str, data: bytes, length: int) -> bytes:
    """Returns the extended output of keyed BLAKE3, for an input of at most one chunk."""
    data = label.encode() + b"\0" + data
    assert len(data) <= 1024
    chaining_value, output = list(struct.unpack("<8I", key)), b""
    for offset in range(0, len(data), 64):
        block = data[offset : offset + 64]
        words, flags = struct.unpack("<16I", block.ljust(64, b"\0")), 16 | (offset == 0)
        if offset + 64 < len(data):
            chaining_value = compress_block(chaining_value, words, 0, 64, flags)[:8]
    for counter in range(length // 64 + 1):
        output += struct.pack(
            "<16I", *compress_block(chaining_value, words, counter, len(block), flags | 10)
        )
    return output[:length]


def xor_bytes(data: bytes, keystream: bytes) -> bytes:
    return bytes(left ^ right for left, right in zip(data, keystream))


def compute_chacha_block(key: bytes, counter: int, nonce: bytes) -> bytes:
    initial = struct.unpack("<16I", b"expand 32-byte k" + key + struct.pack("<I", counter) + nonce)
    state = list(initial)
    for a, b, c, d in BLAKE3_LANES * 10:
        for target, addend, rotated, shift in (
            (a, b, d, 16),
            (c, d, b, 20),
            (a, b, d, 24),
            (c, d, b, 25),
        ):
            state[target] = (state[target] + state[addend]) & 0xFFFFFFFF
            state[rotated] = (state[rotated] ^ state[target]) * 0x100000001 >> shift & 0xFFFFFFFF
    return struct.pack(
        "<16I", *((left + right) & 0xFFFFFFFF for left, right in zip(state, initial))
    )


def seal_block(key: bytes, plaintext: bytes) -> bytes:
    """Seals 4,096 bytes with ChaCha20-Poly1305 and a zero nonce."""
    keystream = b"".join(compute_chacha_block(key, counter, bytes(12)) for counter in range(65))
    ciphertext = xor_bytes(plaintext, keystream[64:])
    factor, tag = int.from_bytes(keystream[:16], "little") & 0x0FFFFFFC0FFFFFFC0FFFFFFC0FFFFFFF, 0
    data = ciphertext + struct.pack("<QQ", 0, 4096)
    for offset in range(0, len(data), 16):
        tag = (
            (tag + int.from_bytes(data[offset : offset + 16] + b"\1", "little"))
            * factor
            % (2**130 - 5)
        )
    return (
        ciphertext + (tag + int.from_bytes(keystream[16:32], "little")).to_bytes(17, "little")[:16]
    )


def derive_group_keys(invite_code: str) -> list[bytes]:
    """Returns the control key and the announcement key."""
    digits = invite_code.removeprefix("sfinvite1").upper()
    decoded = base64.b32decode(digits + "=" * (-len(digits) % 8))
    digest = compute_keyed_output(
        decoded[:32], "group id", decoded[32:64] + decoded[65 : 67 + decoded[66]], 32
    )
    return [
        compute_keyed_output(decoded[:32], f"group {name} key", digest, 32)
        for name in ("control", "announcement")
    ]


def build_log_batches(group_id: bytes, announcement_key: bytes, body: bytes) -> list[bytes]:
    """Returns the batches of a new identity's message log with 10 entries."""
    author, leaf_key = MockAuthor(), generate_key_pair()
    index = 16 + (
        compute_keyed_output(announcement_key, "shard nibble", author.user_key[1], 1)[0] >> 4
    )
    descriptor = author.user_key[1] + author.device_key[1] + os.urandom(8) + bytes([index])
    shard_id, plaintext = compute_hash("shard id", descriptor), b"\1" + bytes(4) + leaf_key[1]
    tag = compute_keyed_output(
        announcement_key, "siv tag", struct.pack("<Q", 64) + shard_id + group_id + plaintext, 16
    )
    entry = (
        descriptor
        + b"\1"
        + tag
        + xor_bytes(plaintext, compute_keyed_output(announcement_key, "siv keystream", tag, 37))
    )
    batches = [
        b"\2"
        + author.certificate
        + b"\6"
        + entry
        + sign_hash(author.device_key, compute_hash("shard entry", entry))
    ]
    log_id, entry_hash = (
        compute_hash("leaf id", leaf_key[1], shard_id, bytes(4), b"\1", group_id),
        bytes(32),
    )
    payload = b"\0\1" + body
    digest = compute_blake3(payload) + struct.pack("<I", len(payload))
    for sequence in range(1, 11):
        run = (
            b"\x0c"
            + log_id
            + bytes([sequence])
            + entry_hash * (sequence > 1)
            + b"\1"
            + encode_bytes(payload)
        )
        entry_hash = compute_hash("entry", log_id, struct.pack("<Q", sequence), entry_hash, digest)
        batches.append(run + sign_hash(leaf_key, entry_hash))
    return batches


def prefix_length(data: bytes) -> bytes:
    return struct.pack("<I", len(data)) + data


def build_sealed_bundle(group_id: bytes, key: bytes, batches: list[bytes]) -> bytes:
    plaintext = b"".join(
        prefix_length(b"\0\2" + group_id + encode_bytes(batch)) for batch in batches
    ) + bytes(4)
    bundle_id = os.urandom(32)
    data = b"shardfeed bundle\1" + bundle_id
    for offset in range(0, len(plaintext), 4096):
        block_id, block = (
            bundle_id + encode_varint(offset // 4096),
            plaintext[offset : offset + 4096].ljust(4096, b"\0"),
        )
        ciphertext = seal_block(compute_keyed_output(key, "bundle block key", block_id, 32), block)
        data += prefix_length(
            b"\1"
            + compute_keyed_output(key, "bundle block tag", block_id, 16)
            + encode_bytes(ciphertext)
        )
    return data + prefix_length(b"\2" + compute_blake3(data))


mirror = Node("mirror", flags=("--relay",))
admin, member = Node("admin", mirror), Node("member", mirror)
group_id = create_group(admin, member)
set_mirror(admin, group_id, mirror)
seen_code = admin.call("POST", f"/v1/groups/{group_id}/members", {"user_id": MockAuthor().user_id})[
    "invite_code"
]
(control_key, announcement_key), marker = derive_group_keys(seen_code), os.urandom(32)
batches = build_log_batches(bytes.fromhex(group_id), announcement_key, marker * 3750)
bundle = build_sealed_bundle(
    bytes.fromhex(group_id), os.urandom(32) if "--control" in sys.argv else control_key, batches
)
print("import:", member.send_bytes("POST", "/v1/bundles/import", bundle)[1].decode())
time.sleep(5)
member.publish("after", group_id=group_id)
time.sleep(10)

for node in (admin, member, mirror):
    node.stop()
holder_names = [node.name for node in (admin, member, mirror) if node.has_bytes_on_disk(marker)]
print(f"nodes that store the log of the non-member: {holder_names}")
report_failures("affected nodes", len(holder_names))
