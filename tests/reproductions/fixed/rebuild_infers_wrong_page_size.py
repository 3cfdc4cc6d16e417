"""Steps: a device of release 0.1.0 has 400 posts, and is stopped cleanly. The root page of its derived table timeline is
overwritten; the header and every entry are intact. It is then started with this release. With --control it is upgraded before the damage.

Expected (OPS9, OPS11, DUR3; storage.md: "a damaged index, interior page or schema loses no row"): the rebuild keeps every post.
Got: it salvages no entry at all. In another case a group's admin lost the group's messages and the other member's addition.
Cause: PageReader::infer_page_size in crates/shardfeed-store/src/recovery/pages.rs ignores the intact header and takes the size that
yields the most cells, without verifying them. Read as 2,048 bytes, the second half of a page of 4,096 bytes can look like a page with
hundreds of cells (seen: type 2, 514 cells), so every row is then read with the wrong size. The search index of 0.1.0 has such bytes.
Every relay still has pages of 4,096 bytes, but a few attempts with stores of this release did not trigger it.
The texts are random, so a run can pass by chance. Needs SHARDFEED_BINARY_0_1_0.
"""

import contextlib
import os
import sqlite3
import sys
import time

from driver import Node, disable_compression, get_binary, make_text, report_failures, require

disable_compression()

node = Node("device", binary=os.environ["SHARDFEED_BINARY_0_1_0"])
texts = {make_text(1000) for _ in range(400)}
for text in texts:
    node.publish(text)
node.call("GET", "/v1/search?q=abc")
time.sleep(4)
node.stop()
node.binary = get_binary("shardfeed")
if "--control" in sys.argv:
    node.start()
    time.sleep(2)
    node.stop()
store_path = node.directory / "store.sqlite"
with contextlib.closing(sqlite3.connect(f"file:{store_path}?immutable=1", uri=True)) as database:
    (page_size,) = database.execute("PRAGMA page_size").fetchone()
    (page_number,) = database.execute(
        "SELECT rootpage FROM sqlite_schema WHERE name = 'timeline'"
    ).fetchone()
with open(store_path, "r+b") as store_file:
    store_file.seek((page_number - 1) * page_size)
    store_file.write(b"\xee" * page_size)
node.start()
require((node.directory / "damaged-1").exists(), "the node did not rebuild its store")
report_failures(
    f"intact posts that the rebuild lost, of {len(texts)}", len(texts - node.get_texts())
)
