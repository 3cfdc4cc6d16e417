"""Steps: on an idle relay the operator sets admitted_only and adds a peer. 40 s later the relay is killed, and the root
page of the table `key_values` is overwritten with zeros. With --control an entry is written after the settings.

Expected (OPS9; docs/storage.md: store.keys has "the rest within about 12 s"): the rebuild keeps both settings.
Got: both are lost.
Cause, by reading: apart from shutdown and identity changes, only handle_feed_timeout in
crates/shardfeed-node/src/app/feed/indexer.rs calls save_key_copy, and a value that changes no log does not schedule it.
"""

import contextlib
import sqlite3
import sys
import time

from driver import Node, allocate_address, report_failures, require

relay, peer_address = Node("relay", flags=["--relay"]), allocate_address()
time.sleep(15)
relay.call("PUT", "/v1/storage", {"admitted_only": True})
relay.call("POST", "/v1/peers", {"address": peer_address})
if "--control" in sys.argv:
    relay.publish("post")
time.sleep(40)
relay.kill()
path = relay.directory / "store.sqlite"
with contextlib.closing(sqlite3.connect(path)) as database:
    (page_bytes,) = database.execute("PRAGMA page_size").fetchone()
    (page_number,) = database.execute(
        "SELECT rootpage FROM sqlite_master WHERE name = 'key_values'"
    ).fetchone()
with open(path, "r+b") as store_file:
    store_file.seek((page_number - 1) * page_bytes)
    store_file.write(bytes(page_bytes))
relay.start()
require(any(relay.directory.glob("damaged-*")), "the store was not rebuilt")
has_policy = b'"admitted_only":true' in relay.send_bytes("GET", "/v1/storage")[1]
has_peer = peer_address in str(relay.call("GET", "/v1/peers"))
print(f"admitted_only is set: {has_policy}; the peer is listed: {has_peer}")
report_failures("settings from 40 s before the kill that are lost, of 2", 2 - has_policy - has_peer)
