"""A carrier without keys makes honest nodes keep and spread the text of a post that its author deletes.

Steps: an author deletes one post, publishes a second, and exports a bundle. The carrier appends the second post, with its
signature, to the deletion proof of the first, where the format allows only digests. A relay imports the bundle. The
author connects and deletes the second post. Then a new follower syncs. With --control, the bundle is unchanged.
Expected: neither the relay nor the follower has the deleted text on disk (STO5, DEL7). The import may fail.
Got: both have it.
Cause: crates/shardfeed-store/src/replica/import.rs, import_tombstone accepts payloads after the tombstone, and
tombstones.rs, insert_deletion_proof stores the run as received and exports it unchanged (by reading).
"""

import struct
import sys

from driver import SCRATCH, Node, make_text, report_failures, require, wait_until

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


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_bytes(data: bytes) -> bytes:
    return encode_varint(len(data)) + data


def extend_deletion_proof(bundle: bytes, log_id: bytes) -> bytes:
    """Returns a bundle in which the proof of the tombstone at sequence 2 continues with the run at sequence 3."""
    output, offset = bundle[:49], 49
    while offset < len(bundle) - 37:
        (length,) = struct.unpack_from("<I", bundle, offset)
        frame, offset = bundle[offset + 4 : offset + 4 + length], offset + 4 + length
        if b"\x0a" + log_id + b"\2" in frame:
            # The batch length has 2 bytes, each payload length 1, and the fields before an entry count 66.
            batch = frame[36:]
            proof, run = (
                batch.index(b"\x0a" + log_id + b"\2") + 66,
                batch.index(b"\x0c" + log_id + b"\3") + 66,
            )
            proof_end, run_end = proof + 2 + batch[proof + 1], run + 2 + batch[run + 1]
            entries = b"\2" + batch[proof + 1 : proof_end] + batch[run + 1 : run_end + 64]
            frame = frame[:34] + encode_bytes(batch[:proof] + entries + batch[proof_end + 64 :])
        output += struct.pack("<I", len(frame)) + frame
    return output + struct.pack("<I", 33) + b"\2" + compute_blake3(output)


relay, author = Node("relay", flags=("--relay",)), Node("author")
author.call("DELETE", f"/v1/entries/{author.publish('first')['entry_id']}")
text, bundle_path = make_text(60), SCRATCH / "author.bundle"
post = author.publish(text)
require(
    author.run_command("bundle", "export", str(bundle_path)).returncode == 0, "bundle export failed"
)
bundle = bundle_path.read_bytes()
if "--control" not in sys.argv:
    bundle = extend_deletion_proof(bundle, bytes.fromhex(post["log_id"]))
relay.send_bytes("POST", "/v1/bundles/import", bundle)

author.add_peer(relay)
wait_until(lambda: text in relay.get_texts(), "the relay has the second post")
author.call("DELETE", f"/v1/entries/{post['entry_id']}")
author.publish("last")
wait_until(lambda: relay.get_texts() == {"last"}, "the relay applies the deletion")
follower = Node("follower", relay)
follower.follow(author)
wait_until(lambda: "last" in follower.get_texts(), "the follower syncs")
for node in (relay, follower):
    node.stop()
    print(f"{node.name} has the deleted text on disk: {node.has_bytes_on_disk(text.encode())}")
report_failures(
    "nodes with the deleted text",
    sum(node.has_bytes_on_disk(text.encode()) for node in (relay, follower)),
)
