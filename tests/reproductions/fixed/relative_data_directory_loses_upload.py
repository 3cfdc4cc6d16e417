"""Steps: a Python app starts a node with data_directory="data", as the example in docs/developers.md does. It later changes its working
directory, uploads a file and attaches it to a post. It is started again from its first directory. With --control the path is absolute.

Expected: DUR1, DUR3, BND3. The confirmed upload is readable after the restart.
Got: the upload is confirmed, but is written to a new data/blobs below the
new working directory, so the restarted node lists the post and has no file. store.keys, with the private keys, is written there too.
Cause: crates/shardfeed-ffi/src/node.rs, start, and shardfeed_node::Node::start keep the relative path. SQLite holds its file open,
while crates/shardfeed-store/src/blobs/directory_storage.rs resolves each path on use and creates missing directories.
"""

import asyncio
import json
import os
import sys

from driver import SCRATCH, report_failures

sys.path.insert(0, os.path.abspath(os.environ.get("SHARDFEED_BINDINGS", "target/bindings")))
from shardfeed import NewEntry, Node, NodeOptions, ShardfeedError

OPTIONS = NodeOptions(data_directory=str(SCRATCH / "data") if "--control" in sys.argv else "data")


async def count_lost_files() -> int:
    os.chdir(SCRATCH)
    node = await Node.start(OPTIONS)
    os.mkdir("documents")
    os.chdir("documents")
    writer = await node.create_blob(None)
    await writer.write_bytes(b"minutes of the meeting")
    blob_id = await writer.finish()
    content = json.dumps({"text": "minutes", "attachments": [{"blob_id": blob_id}]})
    await node.publish_entry(NewEntry(purpose="posts", content=content))
    await node.shut_down()
    os.chdir(SCRATCH)
    print([str(path.relative_to(SCRATCH))[:40] for path in SCRATCH.glob("documents/**/*")])
    node = await Node.start(OPTIONS)
    try:
        await node.open_blob(blob_id, None)
    except ShardfeedError.NotFound:
        return 1
    finally:
        await node.shut_down()
    return 0


report_failures("confirmed files that are lost", asyncio.run(count_lost_files()))
