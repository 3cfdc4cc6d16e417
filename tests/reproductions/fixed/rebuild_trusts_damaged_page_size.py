"""Steps: an offline device publishes 200 posts and stops. One byte of store.sqlite, the page size at offset 16, changes from 0x08 to 0x10
(2,048 to 4,096). With --control it changes to 0x18, which is no valid size.

Expected (OPS9, B1): the rebuild salvages all posts, because every page is intact.
Got: it salvages none.
Cause: 1a5ee96d. infer_page_size (crates/shardfeed-store/src/recovery/pages.rs) trusts the header, which has no checksum, although the other size
yields rows with valid checksums and this one yields none.
"""

import sys

from driver import Node, disable_compression, make_text, report_failures, require

disable_compression()

device = Node("device")
texts = {make_text(500) for _ in range(200)}
for text in texts:
    device.publish(text)
device.stop()
with open(device.directory / "store.sqlite", "r+b") as database_file:
    database_file.seek(16)
    database_file.write(b"\x18" if "--control" in sys.argv else b"\x10")
device.start()
require((device.directory / "damaged-1").exists(), "the device did not rebuild its store")
report_failures("lost posts, of 200", len(texts - device.get_texts()))
