"""Steps: with the Python bindings, an app downloads a file of 10 MB over a link of 20 Mbit/s. It calls
`asyncio.wait_for(reader.read_chunk(offset), 0.002)` and repeats the call after a timeout. The short timeout only makes the
race frequent. The bindings are read from $SHARDFEED_BINDINGS or target/bindings. --control reads without a timeout.

Expected: FIL1 and BND3. The chunks form the file, or a call fails.

Got: 3 of 3 runs fail, and the control passes. The reader reaches its end without an error, but blocks are missing from the
middle of the result.

Cause (by reading): `BlobReader::read_chunk` in crates/shardfeed-node/src/api/blobs.rs advances its range when the Rust
future completes. A cancellation before the foreign task resumes discards the bytes, as in cancelled_receive_loses_event.
The binding in crates/shardfeed-ffi/src/blobs.rs had no read by offset.
"""

import asyncio
import importlib
import os
import sys

from driver import SCRATCH, Node, ShapedProxy, report_failures, require

IS_CONTROL = "--control" in sys.argv
FILE_CONTENT = b"document" + os.urandom(10_000_000)
sys.path.insert(0, os.environ.get("SHARDFEED_BINDINGS", "target/bindings"))
shardfeed = importlib.import_module("shardfeed")


async def count_missing_bytes() -> int:
    author = Node("author")
    _, blob_id = author.publish_file(FILE_CONTENT)
    node = await shardfeed.Node.start(shardfeed.NodeOptions(data_directory=str(SCRATCH / "node")))
    await node.add_peer(ShapedProxy(author, 20_000, 0.01).address)
    while not any(peer.connected for peer in (await node.get_status()).peers):
        await asyncio.sleep(0.1)
    reader, received = await node.open_blob(blob_id, author.user_id), bytearray()
    while True:
        try:
            chunk = await asyncio.wait_for(
                reader.read_chunk(len(received)), None if IS_CONTROL else 0.002
            )
        except TimeoutError:
            continue
        if chunk is None:
            break
        received += chunk
    await node.shut_down()
    require(len(received) < len(FILE_CONTENT) or received == FILE_CONTENT, "the bytes differ")
    return len(FILE_CONTENT) - len(received)


report_failures(f"missing bytes, of {len(FILE_CONTENT)}", asyncio.run(count_missing_bytes()))
