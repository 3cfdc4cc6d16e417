"""Steps: a phone follows six users through a relay whose peer key starts with a byte of 0 to 3 (one key in 64; a relay nearly
always has such a peer). One page of a derived table is damaged, and the phone rebuilds its store with every post. It then
blocks all six users. With --control the relay's key starts with another byte.

Expected (STO6; storage.md, the node overwrites "each payload that the new store has recovered"): no file has any of the posts.
Got: damaged-1/store.sqlite keeps the posts of one or two users for good. 5727263 keeps all of them.
Cause: the index of `peer_states` has cells of (peer key + 1 byte, row id), which Row::from_index_cell in
crates/shardfeed-store/src/recovery/rows.rs decodes as Row::Topic. RedactedDatabase::index_next_pages in redaction.rs keeps one
topic per key, so that cell replaces the real one, and is_recovered is false for each entry of that topic.
"""

import contextlib
import shutil
import sqlite3
import sys
import time

from driver import Node, disable_compression, report_failures, require, wait_until

disable_compression()

relay = Node("relay", flags=["--relay"])
while (int(relay.get_status()["peer_address"][:2], 16) <= 3) == ("--control" in sys.argv):
    relay.kill()
    shutil.rmtree(relay.directory)
    relay.start()
phone, authors = Node("phone"), [Node(f"author{index}", relay) for index in range(6)]
texts = {f"post of {author.name}" for author in authors}
for author in authors:
    author.publish(f"post of {author.name}")
    phone.follow(author)
phone.add_peer(relay)
wait_until(lambda: texts <= phone.get_texts(), "the posts arrive")
for _ in range(2):
    time.sleep(2)
    phone.stop()
    phone.start()
    wait_until(phone.is_synced, "the phone syncs")
phone.stop()
database_path = phone.directory / "store.sqlite"
with contextlib.closing(sqlite3.connect(database_path)) as connection:
    sql = "SELECT rootpage, page_size FROM sqlite_schema, pragma_page_size WHERE name = 'timeline'"
    page_number, page_bytes = connection.execute(sql).fetchone()
    print("row ids of peer_states:", connection.execute("SELECT key FROM peer_states").fetchall())
with open(database_path, "r+b") as database_file:
    database_file.seek((page_number - 1) * page_bytes)
    database_file.write(bytes(page_bytes))
phone.start()
require((phone.directory / "damaged-1").exists(), "the store was not rebuilt")
require(texts <= phone.get_texts(), "the rebuild lost posts")
time.sleep(5)
for author in authors:
    phone.call("PUT", f"/v1/blocks/{author.user_id}", {})
time.sleep(10)
kept_count = sum(phone.has_bytes_on_disk(text.encode()) for text in texts)
report_failures("posts of blocked users on the disk, of 6", kept_count)
