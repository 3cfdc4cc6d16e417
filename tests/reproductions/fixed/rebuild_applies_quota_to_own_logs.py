"""Steps: a device without peers writes one entry to each of 102,000 logs. One byte of an entry in another log is
corrupted, and a storage check rebuilds the store. With --control there are 98,000 logs.

Expected (OPS9, DUR3, STO2): every intact entry is salvaged, because no quota applies to own data.
Got: about 1,600 intact own entries are dropped.
Cause, by reading: Store::rebuild in crates/shardfeed-store/src/recovery/mod.rs imports under the default StoragePolicy
without an owner, and transfer_logs in salvage.rs ignores refused_author. The same check applies author_bytes_max (4
GiB).
"""

import sys

from driver import Node, disable_compression, report_failures, require

disable_compression()

node = Node("node")
node.publish("corrupted", purpose="other")
for batch_index in range(98 if "--control" in sys.argv else 102):
    entries = [
        {"purpose": f"sensor.{batch_index}.{index}", "content": {"text": "reading"}}
        for index in range(1000)
    ]
    node.call("POST", "/v1/entries/batch", {"entries": entries})
intact_count = node.get_status()["entry_count"] - 1
node.stop()
with open(node.directory / "store.sqlite", "r+b") as store_file:
    store_file.seek(store_file.read().index(b'"corrupted"') + 1)
    store_file.write(b"C")
node.start()
node.send_bytes("POST", "/v1/storage/check")
salvaged_count = node.call("GET", "/v1/status", timeout_s=120)["entry_count"]
require(any(node.directory.glob("damaged-*")), "the store was not rebuilt")
report_failures(
    f"intact own entries that the rebuild dropped, of {intact_count}", intact_count - salvaged_count
)
