"""Steps: with the Python bindings, an app writes a raw photo (TIFF) of 3.1 MB to a BlobWriter, calls `keep_metadata`, and
then `finish`. It reads the file back. The bindings are read from $SHARDFEED_BINDINGS or target/bindings. --control calls
`keep_metadata` before the first write; no document requires that order.

Expected: FIL4, DUR1 and BND3. The file is stored byte for byte, or a call fails.

Got: 3 of 3 runs fail, and the control passes. Every call succeeds and `finish` returns an id, but the stored file has only
the bytes after the last full MiB. The rest is discarded.

Cause (by reading): `BlobWriter::write_bytes` in crates/shardfeed-node/src/api/upload.rs clears its buffer for a format
that `finish` would refuse, and `keep_metadata` later replaces that decision without checking for discarded bytes.
"""

import asyncio
import importlib
import os
import sys

from driver import SCRATCH, report_failures

IS_CONTROL = "--control" in sys.argv
FILE_CONTENT = b"II*\0" + os.urandom(3 * 2**20 + 1000)
sys.path.insert(0, os.environ.get("SHARDFEED_BINDINGS", "target/bindings"))
shardfeed = importlib.import_module("shardfeed")


async def count_lost_bytes() -> int:
    node = await shardfeed.Node.start(shardfeed.NodeOptions(data_directory=str(SCRATCH / "node")))
    writer = await node.create_blob(None)
    if IS_CONTROL:
        await writer.keep_metadata()
    await writer.write_bytes(FILE_CONTENT)
    try:
        if not IS_CONTROL:
            await writer.keep_metadata()
        blob_id = await writer.finish()
    except shardfeed.ShardfeedError as error:
        print("refused:", error)
        await node.shut_down()
        return len(FILE_CONTENT) if IS_CONTROL else 0
    reader, stored = await node.open_blob(blob_id, None), b""
    while chunk := await reader.read_chunk(len(stored)):
        stored += chunk
    await node.shut_down()
    return len(FILE_CONTENT) - len(stored)


report_failures(f"lost bytes, of {len(FILE_CONTENT)}", asyncio.run(count_lost_bytes()))
