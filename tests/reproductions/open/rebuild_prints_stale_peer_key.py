"""Steps: a device holds 10 MB of a followed user's entries, so that a start does not check all of them. One byte of one
entry is corrupted. `shardfeed storage check` finds it, and the running node rebuilds its store. Another node then adds
the address that the device prints. With --control no byte is corrupted.

Expected (OPS9, SEC6): the printed KEY@HOST:PORT connects.
Got: it fails with `key_mismatch`. The device prints its old key and uses a new one.
Cause: IdentityRecord::open in crates/shardfeed-node/src/app/identity/state.rs takes the rebuilt file for a copy and draws
a new transport key, but Node::peer_key and serve_api in crates/shardfeed-cli/src/daemon/mod.rs keep the key from the
start (by reading).
"""

import sys
import time

from driver import Node, make_text, poll_until, report_figure, wait_until

author = Node("author")
author.publish("corrupted", purpose="other")
entries = [{"purpose": "other", "content": {"text": make_text(10_000)}} for _ in range(1_000)]
author.call("POST", "/v1/entries/batch", {"entries": entries})
device = Node("device", author)
device.follow(author)
wait_until(lambda: device.get_status()["entry_count"] > 1_000, "the device has the entries")
time.sleep(12)  # Otherwise the indexer may find the damage during the start.
device.stop()
if "--control" not in sys.argv:
    store_path = device.directory / "store.sqlite"
    with open(store_path, "r+b") as store_file:
        store_file.seek(store_path.read_bytes().index(b'"corrupted"') + 1)
        store_file.write(b"C")
device.start()
print("exit status of storage check:", device.run_command("storage", "check").returncode)
author.call("POST", "/v1/peers", {"address": device.get_status()["peer_address"]})
is_connected = poll_until(
    lambda: any(peer["connected"] for peer in author.get_status()["peers"]), 15
)
print("errors:", [peer["last_error_code"] for peer in author.get_status()["peers"]])
report_figure("the printed address connects", is_connected, is_connected)
