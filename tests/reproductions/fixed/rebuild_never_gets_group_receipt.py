"""Steps: two members of a group without a mirror are online through a relay, and each holds the other's message. One
byte of an unrelated entry is corrupted on the first device, so its next start rebuilds the store. With --control it
only restarts.

Expected (DEL8, OPS9): within 60 s its message is stored_elsewhere again, and the group has no waiting_for.
Got: waiting_for stays "delivery" ("What was written here is on no other device") until the device writes again.
Cause: App::load_unconfirmed_writes in crates/shardfeed-node/src/app/feed/receipts.rs marks each group unconfirmed after
a rebuild, but unlike reset_receipts it does not call renew_receipt (by reading).
"""

import sys

from driver import Node, create_group, disable_compression, poll_until, report_figure, wait_until

disable_compression()

relay = Node("relay", flags=["--relay"])
first, second = Node("first", relay), Node("second", relay)
group_id = create_group(first, second)
first.publish("corrupted", purpose="other")
for node in (first, second):
    node.publish(f"from {node.name}", group_id=group_id)
    wait_until(
        lambda node=node: node.count_stored_elsewhere(group_id=group_id),
        f"the message of {node.name} is confirmed",
    )
first.stop()
if "--control" not in sys.argv:
    store_path = first.directory / "store.sqlite"
    with open(store_path, "r+b") as store_file:
        store_file.seek(store_path.read_bytes().index(b'"corrupted"') + 1)
        store_file.write(b"C")
first.start(relay)


def get_waiting_for() -> str | None:
    return first.call("GET", f"/v1/groups/{group_id}")["waiting_for"]


is_confirmed = poll_until(
    lambda: first.count_stored_elsewhere(group_id=group_id) and not get_waiting_for(), 65
)
print("the other member holds the message:", "from first" in second.get_texts(group_id=group_id))
report_figure("waiting_for", get_waiting_for(), is_confirmed)
