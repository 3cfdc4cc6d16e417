"""Steps: the founder of a group of two writes a message while its relay is down. One bit of its invitation of the other member flips
on its disk, so the next start rebuilds the store; the message is intact and is listed. Still offline, the founder leaves. The relay then returns.
With --control the flipped bit is in an unrelated post.

Expected (DUR8, DUR3, OPS9): the leaver keeps the message until it has handed it over, and the member gets it.
Got: the device deletes the only copy at once, without waiting_for "delivery". The member never gets it.
Cause: App::is_last_member in crates/shardfeed-node/src/app/handover/empty_groups.rs trusts a roster from which the rebuild
has dropped operations. known_removals.rs remembers lost removals, but nothing remembers lost additions, or that the roster awaits a sync.
"""

import contextlib
import sqlite3
import sys
import time

from driver import (
    Node,
    create_group,
    disable_compression,
    poll_until,
    report_figure,
    require,
    wait_until,
)

disable_compression()

MEMBERSHIP_LOG_KIND = 2

relay = Node("relay", flags=["--relay"])
founder, member = Node("founder", relay), Node("member", relay)
founder.publish("unrelated post")
group_id = create_group(founder, member)
member.publish("hello", group_id=group_id)
wait_until(lambda: "hello" in founder.get_texts(group_id=group_id), "the founder has the message")
relay.stop()
founder.publish("unsent", group_id=group_id)
founder.stop()

store_path = founder.directory / "store.sqlite"
with contextlib.closing(sqlite3.connect(f"file:{store_path}?immutable=1", uri=True)) as database:
    (payload,) = database.execute(
        """SELECT payload FROM entries JOIN logs ON logs.key = log JOIN authors ON authors.key = author
           WHERE kind = ? AND user_id = ? AND entries.sequence = 2""",
        (MEMBERSHIP_LOG_KIND, bytes.fromhex(founder.user_id)),
    ).fetchone()
if "--control" in sys.argv:
    payload = b'"unrelated post'
with open(store_path, "r+b") as store_file:
    store_file.seek(store_path.read_bytes().index(payload) + len(payload) - 1)
    store_file.write(bytes([payload[-1] ^ 1]))
founder.start(relay)
require((founder.directory / "damaged-1").exists(), "the founder did not rebuild its store")
require("unsent" in founder.get_texts(group_id=group_id), "the rebuild lost the message")

founder.call("POST", f"/v1/groups/{group_id}/leave-and-delete")
time.sleep(3)
print("waiting_for:", founder.get_waiting_reason(group_id))
relay.start()
has_message = poll_until(lambda: "unsent" in member.get_texts(group_id=group_id), 65)
report_figure("the member has the message", has_message, has_message)
