"""Steps: a phone blocks a fellow group member. A relay blocks one user, admits two and sets admitted_only. On both, the
root page of the table `authors` is overwritten with zeros, and they rebuild their stores. With --control the page is
that of `peer_states`.

Expected (OPS9, DUR3, STO6): blocks and admissions survive the rebuild.
Got: both lists are empty. The phone shows the blocked user's message. The relay keeps admitted_only, so it refuses the
users that it had admitted.
Cause, by reading: salvage_data in crates/shardfeed-store/src/recovery/salvage.rs turns an error of list_users into an
empty list, and store.keys has no copy. The phone does not apply its stored block register again.
"""

import contextlib
import sqlite3
import sys
import time

from driver import Node, create_group, report_failures, require


def damage_table(node: Node, table_name: str) -> None:
    path = node.directory / "store.sqlite"
    with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as database:
        (page_bytes,) = database.execute("PRAGMA page_size").fetchone()
        (page_number,) = database.execute(
            "SELECT rootpage FROM sqlite_master WHERE name = ?", [table_name]
        ).fetchone()
    with open(path, "r+b") as store_file:
        store_file.seek((page_number - 1) * page_bytes)
        store_file.write(bytes(page_bytes))


relay = Node("relay", flags=["--relay"])
phone, blocked, spammer = Node("phone", relay), Node("blocked", relay), Node("spammer", relay)
group_id = create_group(phone, blocked)
phone.call("PUT", f"/v1/blocks/{blocked.user_id}", {})
relay.call("PUT", f"/v1/blocks/{spammer.user_id}", {})
relay.call("POST", "/v1/admissions", {"user_ids": [phone.user_id, blocked.user_id]})
relay.call("PUT", "/v1/storage", {"admitted_only": True})
blocked.publish("hidden", group_id=group_id)
phone.publish("before")
time.sleep(5)
require("hidden" not in phone.get_texts(group_id=group_id), "the block has no effect")
for node in (phone, relay):
    node.stop()
    damage_table(node, "peer_states" if "--control" in sys.argv else "authors")
relay.start()
phone.start(relay)
require(
    all(any(node.directory.glob("damaged-*")) for node in (phone, relay)), "a store was not rebuilt"
)
phone.publish("after")
time.sleep(30)
failures = {
    "the phone lost its block": blocked.user_id not in str(phone.call("GET", "/v1/blocks")),
    "the phone shows the blocked user's message": "hidden" in phone.get_texts(group_id=group_id),
    "the relay lost its block": spammer.user_id not in str(relay.call("GET", "/v1/blocks")),
    "the relay lost its admissions": phone.user_id not in str(relay.call("GET", "/v1/admissions")),
    "the relay refuses an admitted user's post": "after" not in relay.get_texts(),
}
print(failures, relay.list_doctor_problems(), phone.list_doctor_problems())
report_failures("failed checks, of 5", sum(failures.values()))
