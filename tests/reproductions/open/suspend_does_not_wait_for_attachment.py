"""Steps: an app embeds a node with the Python bindings and reaches its relay at 800 kbit/s. It publishes a post with a
photo of 300 kB and calls `suspend_sync` with a timeout of 30 s. A follower then fetches the photo through the relay.
The bindings are read from $SHARDFEED_BINDINGS or target/bindings (scripts/build-bindings).
--control waits for `stored_elsewhere` before it suspends.

Expected: BND2 with DUR5, `suspend` "waits until a peer has stored this device's entries", which includes attachments.

Got: it returns within a second with `stored_elsewhere` false. The follower gets the post but not the photo.

Cause (by reading): `is_flushed` in crates/shardfeed-node/src/engine/suspension.rs checks entry receipts and send queues,
but not attachments that have no keeper yet.
"""

import asyncio
import importlib
import json
import os
import sys
import time
from types import SimpleNamespace

from driver import SCRATCH, Node, ShapedProxy, report_figure, wait_until

IS_CONTROL = "--control" in sys.argv
PHOTO = os.urandom(300_000)

sys.path.insert(0, os.environ.get("SHARDFEED_BINDINGS", "target/bindings"))
shardfeed = importlib.import_module("shardfeed")


async def run_scenario() -> tuple[bool, bool]:
    relay = Node("relay", flags=["--relay"])
    phone = await shardfeed.Node.start(shardfeed.NodeOptions(data_directory=str(SCRATCH / "phone")))
    await phone.add_peer(ShapedProxy(relay, 800, 0.1).address)
    await asyncio.sleep(3)

    async def is_stored_elsewhere() -> bool:
        timeline = await phone.list_timeline(shardfeed.TimelineQuery(), shardfeed.PageRequest())
        return timeline.entries[0].stored_elsewhere

    writer = await phone.create_blob(None)
    await writer.write_bytes(PHOTO)
    blob_id = await writer.finish()
    attachment = {
        "blob_id": blob_id,
        "name": "photo.jpg",
        "media_type": "image/jpeg",
        "size": len(PHOTO),
    }
    content = json.dumps({"text": "photo", "attachments": [attachment]})
    await phone.publish_entry(shardfeed.NewEntry(purpose="posts", content=content))
    start = time.monotonic()
    while IS_CONTROL and not await is_stored_elsewhere() and time.monotonic() - start < 30:
        await asyncio.sleep(0.1)
    await phone.suspend_sync(30_000)
    print(f"suspended {time.monotonic() - start:.1f} s after the post")

    follower, author = (
        Node("follower", relay),
        SimpleNamespace(user_id=(await phone.get_status()).user_id),
    )
    follower.follow(author)
    wait_until(lambda: "photo" in follower.get_texts(), "the post arrives")
    figure = (await is_stored_elsewhere(), follower.download_file(blob_id, author) == PHOTO)
    await phone.shut_down()
    return figure


figure = asyncio.run(run_scenario())
report_figure("(stored_elsewhere, the follower gets the photo)", figure, all(figure))
