"""A stranger's invitation is listed as a direct chat with a user who signed nothing.

Steps: a new identity describes a direct chat between two other users, signs an invitation to it, and puts that into the
inbox of one of them, through a bundle that the relay imports. With --control, the stranger names itself as the founder.
Expected: the recipient lists no chat whose direct_user_id is the other user (SEC1 "no peer can forge").
Got: it lists one. The web app shows the real inviter, but titles the accepted chat from direct_user_id (by reading).
Cause: crates/shardfeed-node/src/app/groups/views.rs derives direct_user_id from the descriptor alone, without the check
of the inviter in direct.rs, get_partner. joining.rs, verify_invitation accepts any signer (by reading).
"""

import hashlib
import hmac
import os
import struct
import sys

from driver import SCRATCH, Node, poll_until, report_failures, wait_until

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


def compute_x25519(scalar: int, point: bytes) -> bytes:
    u = int.from_bytes(point, "little")
    ladder = [(1, 0), (u, 1)]
    for shift in range(254, -1, -1):
        bit = scalar >> shift & 1
        (x, z), (other_x, other_z) = ladder[bit], ladder[1 - bit]
        ladder[bit] = (
            (x * x - z * z) ** 2 % FIELD_PRIME,
            4 * x * z * (x * x + 486662 * x * z + z * z) % FIELD_PRIME,
        )
        ladder[1 - bit] = (
            (x * other_x - z * other_z) ** 2 % FIELD_PRIME,
            u * (x * other_z - z * other_x) ** 2 % FIELD_PRIME,
        )
    return (ladder[0][0] * pow(ladder[0][1], -1, FIELD_PRIME) % FIELD_PRIME).to_bytes(32, "little")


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


def derive_hpke_value(
    suite: bytes,
    salt: bytes,
    labels: tuple[bytes, bytes],
    material: bytes,
    info: bytes,
    length: int,
):
    key = hmac.digest(salt, b"HPKE-v1" + suite + labels[0] + material, "sha256")
    return hmac.digest(
        key, bytes([0, length]) + b"HPKE-v1" + suite + labels[1] + info + b"\1", "sha256"
    )[:length]


def seal_content_key(public_key: bytes, info: bytes, content_key: bytes) -> bytes:
    """Seals 32 bytes with HPKE in base mode."""
    scalar, suite = int.from_bytes(os.urandom(31), "little") << 3 | 1 << 254, b"HPKE\0\x20\0\1\0\3"
    encapsulated, shared = compute_x25519(scalar, b"\x09"), compute_x25519(scalar, public_key)
    secret = derive_hpke_value(
        b"KEM\0\x20", b"", (b"eae_prk", b"shared_secret"), shared, encapsulated + public_key, 32
    )
    hashes = [
        hmac.digest(b"", b"HPKE-v1" + suite + part, "sha256")
        for part in (b"psk_id_hash", b"info_hash" + info)
    ]
    key = derive_hpke_value(suite, secret, (b"secret", b"key"), b"", b"\0" + b"".join(hashes), 32)
    nonce = derive_hpke_value(
        suite, secret, (b"secret", b"base_nonce"), b"", b"\0" + b"".join(hashes), 12
    )
    ciphertext, mac_key = (
        xor_bytes(content_key, compute_chacha_block(key, 1, nonce)),
        compute_chacha_block(key, 0, nonce),
    )
    factor, tag = int.from_bytes(mac_key[:16], "little") & 0x0FFFFFFC0FFFFFFC0FFFFFFC0FFFFFFF, 0
    for block in (ciphertext[:16], ciphertext[16:], struct.pack("<QQ", 0, 32)):
        tag = (tag + int.from_bytes(block + b"\1", "little")) * factor % (2**130 - 5)
    return (
        encapsulated
        + ciphertext
        + (tag + int.from_bytes(mac_key[16:32], "little")).to_bytes(17, "little")[:16]
    )


def build_invitation_bundle(
    signer: MockAuthor, founder_id: str, user_id: str, device_key: bytes
) -> bytes:
    """Returns a bundle with one envelope, in which signer invites user_id to a direct chat that names founder_id."""
    recipient, control_secret = bytes.fromhex(user_id), os.urandom(32)
    parameters = bytes.fromhex(founder_id) + b"\2" + recipient + b"\0"
    group_id = compute_keyed_output(control_secret, "group id", parameters, 32).hex()
    descriptor, claim = control_secret + parameters, b"\0" + recipient + b"\0\1"
    challenge = compute_hash("group claim", bytes.fromhex(group_id), b"\0", claim)
    signature = sign_hash(
        signer.device_key, compute_hash("authority", signer.user_key[1], challenge)
    )
    plaintext = encode_bytes(
        descriptor + claim + b"\0" + encode_bytes(signer.certificate) + signature + b"\0"
    )
    content_key = os.urandom(32)
    tag = compute_keyed_output(
        content_key, "siv tag", struct.pack("<Q", 32) + recipient + plaintext, 16
    )
    body = tag + xor_bytes(
        plaintext, compute_keyed_output(content_key, "siv keystream", tag, len(plaintext))
    )
    envelope = b"\1\1" + seal_content_key(device_key, recipient, content_key) + body
    frame = b"\0\1" + recipient + encode_bytes(b"\x0b\1" + encode_bytes(envelope))
    data = b"shardfeed bundle\1" + os.urandom(32) + struct.pack("<I", len(frame)) + frame
    return data + struct.pack("<I", 33) + b"\2" + compute_blake3(data)


def read_device_key(relay: Node, device: Node) -> bytes:
    """Returns the public encryption key in the first root entry of device, as the relay holds it."""
    path = SCRATCH / f"{device.name}.bundle"
    arguments = ("bundle", "export", str(path), "--user", device.user_id)
    wait_until(
        lambda: relay.run_command(*arguments).returncode == 0,
        f"the relay has the root of {device.name}",
    )
    return path.read_bytes().split(bytes.fromhex(device.user_id + "0100" + device.get_device_id()))[
        1
    ][64:96]


relay = Node("relay", flags=("--relay",))
recipient, other_user, stranger = Node("recipient", relay), Node("other_user", relay), MockAuthor()
founder = stranger if "--control" in sys.argv else other_user
bundle = build_invitation_bundle(
    stranger, founder.user_id, recipient.user_id, read_device_key(relay, recipient)
)
relay.send_bytes("POST", "/v1/bundles/import", bundle)
poll_until(lambda: recipient.list_all("groups"), 10)
groups = recipient.list_all("groups")
print(f"listed invitations: {len(groups)}")
report_failures(
    "chats attributed to the other user",
    sum(group["direct_user_id"] == other_user.user_id for group in groups),
)
