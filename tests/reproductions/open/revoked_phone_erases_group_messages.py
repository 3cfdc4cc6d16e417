"""Steps: a user writes 5 group messages on a laptop, and two members store them. The laptop, offline, revokes the
user's phone. The revoked phone then deletes the 5 messages while it is connected to one member. That member meets
the other one and the laptop, and the user rejects every late deletion that is listed. --control omits the deletions.

Expected: the laptop and both members list the 5 messages within 60 s (DUR3, DEV5, B1).
Got: the messages are erased on all three, also on the laptop that had revoked the phone before the deletions.
Cause: by reading, accept_late_entries in crates/shardfeed-node/src/app/groups/late.rs extends a barred device's
accepted prefix over every tombstone that was applied (include_applied_tombstones in
crates/shardfeed-store/src/replica/tombstones.rs). The witness then makes every member erase its copy. No late
deletion is listed for review.
"""

import sys
import time
import urllib.error

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
laptop, first_member, second_member = (
    Node(name, relay) for name in ("laptop", "first_member", "second_member")
)
phone = link_device("phone", laptop, relay)
group_id = create_group(laptop, first_member, second_member)
texts = {f"message {index}" for index in range(5)}
entry_ids = [laptop.publish(text, group_id=group_id)["entry_id"] for text in texts]
wait_until(
    lambda: all(texts <= node.get_texts() for node in (phone, first_member, second_member)),
    "the messages arrive",
)
laptop.stop()
second_member.stop()
relay.stop()

laptop.start()
laptop.call("DELETE", f"/v1/devices/{phone.get_device_id()}")
phone.add_peer(first_member)
if "--control" not in sys.argv:
    for entry_id in entry_ids:
        phone.call("DELETE", f"/v1/entries/{entry_id}")
    poll_until(lambda: not texts & first_member.get_texts(), 20)
phone.stop()

relay.start()
laptop.add_peer(relay)
second_member.start(relay)
first_member.publish("after the revocation", group_id=group_id)
nodes = (laptop, first_member, second_member)
wait_until(
    lambda: all("after the revocation" in node.get_texts() for node in nodes), "the members sync"
)
time.sleep(10)


def reject_deletions_and_count_missing() -> int:
    late_entries = laptop.call("GET", "/v1/late-entries")["entries"]
    deletion_ids = [entry["entry_id"] for entry in late_entries if entry["kind"] == "deletion"]
    if deletion_ids:
        try:
            laptop.call("POST", "/v1/late-entries/delete", {"entry_ids": deletion_ids})
        except urllib.error.HTTPError:
            pass
    return sum(len(texts - node.get_texts()) for node in nodes)


print("late entries on the laptop:", len(laptop.call("GET", "/v1/late-entries")["entries"]))
poll_until(lambda: reject_deletions_and_count_missing() == 0, 60)
print("listed messages:", {node.name: len(texts & node.get_texts()) for node in nodes})
report_failures("erased copies, of 15", reject_deletions_and_count_missing())
