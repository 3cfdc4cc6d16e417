"""Steps: with the Python bindings, an app with a file of 30 MB starts an export, cancels it once its output has bytes, and
repeats it. The bindings are read from $SHARDFEED_BINDINGS or target/bindings.

Expected (BND3): the cancelled call leaves no file, and the retry succeeds.
Got: a partial file stayed, and the retry failed with "File exists".
"""

import asyncio
import contextlib
import importlib
import os
import sys

from driver import SCRATCH, Node, report_failures, require

sys.path.insert(0, os.environ.get("SHARDFEED_BINDINGS", "target/bindings"))
shardfeed = importlib.import_module("shardfeed")


async def count_partial_files() -> int:
    author = Node("author")
    author.publish_file(b"document" + os.urandom(30_000_000))
    author.stop()
    node = await shardfeed.Node.start(shardfeed.NodeOptions(data_directory=str(author.directory)))
    path = SCRATCH / "export.zip"
    task = asyncio.create_task(node.export_archive(str(path), 0))
    while not (task.done() or path.exists() and path.stat().st_size):
        await asyncio.sleep(0)
    require(task.cancel(), "the export ended before its cancellation")
    with contextlib.suppress(asyncio.CancelledError):
        await task
    is_left = path.exists()
    if not is_left:
        await node.export_archive(str(path), 0)
        require(path.stat().st_size > 30_000_000, "the retry wrote no complete file")
    await node.shut_down()
    return int(is_left)


report_failures("partial files", asyncio.run(count_partial_files()))
