"""Steps: a follower stores 300 posts of one author and 10 MB of another. While it is stopped, one byte of its database
changes: the cell count of a leaf page of the index `entries_by_log` decreases by 1. It restarts next to the relay,
which holds every post. --control omits the 10 MB, so that the store is below 8 MiB.

Expected: the follower never lists the log with a gap, and lists all 300 posts within 60 s (B2, B4, OPS9).
Got: it lists 299 posts with a gap in the sequence, reports that it is synced, and doctor finds no problem.
Cause: by reading, initialize in crates/shardfeed-store/src/open.rs runs check_integrity only up to
CHECKED_ON_OPEN_BYTES_MAX, and list_entries in crates/shardfeed-store/src/query/timeline.rs does not check that
sequences are consecutive.
"""

import http.client
import sqlite3
import sys

from driver import Node, disable_compression, make_text, poll_until, report_failures, wait_until

disable_compression()

relay = Node("relay", flags=["--relay"])
author, other_author, follower = (
    Node(name, relay) for name in ("author", "other_author", "follower")
)
follower.follow(author)
follower.follow(other_author)
for index in range(300):
    author.publish(f"post {index:03} {make_text(100)}")
wait_until(lambda: len(follower.get_texts()) == 300, "the posts arrive")
large_count = 0 if "--control" in sys.argv else 100
for _ in range(large_count):
    other_author.call(
        "POST",
        "/v1/entries",
        {"purpose": "data", "content": {"values": list(range(10_000, 27_000))}},
    )
wait_until(
    lambda: follower.get_status()["entry_count"] >= 300 + large_count,
    "the follower stores all entries",
)
follower.stop()

store_path = follower.directory / "store.sqlite"
database = store_path.read_bytes()
connection = sqlite3.connect(f"file:{store_path}?immutable=1", uri=True)
query = (
    "SELECT pgoffset FROM dbstat WHERE name = 'entries_by_log' AND pagetype = 'leaf' ORDER BY path"
)
page_offset = connection.execute(query).fetchall()[1][0]
connection.close()
cell_count = int.from_bytes(database[page_offset + 3 : page_offset + 5], "big")
with open(store_path, "r+b") as store_file:
    store_file.seek(page_offset + 3)
    store_file.write((cell_count - 1).to_bytes(2, "big"))
print("store bytes:", len(database))
follower.start(relay)
gaps, sequences = set(), set()


def is_log_complete() -> bool:
    global sequences
    try:
        sequences = {
            entry["sequence"] for entry in follower.list_all("entries", author=author.user_id)
        }
    except (OSError, http.client.HTTPException):
        return False
    gaps.update(set(range(1, max(sequences, default=0))) - sequences)
    return len(sequences) == 300


is_complete = poll_until(is_log_complete, 65)
print(
    "listed:",
    len(sequences),
    "gaps:",
    sorted(gaps),
    "synced:",
    follower.is_synced(),
    "doctor:",
    follower.list_doctor_problems(),
)
report_failures("missing posts, of 300", len(gaps | (set(range(1, 301)) - sequences)))
