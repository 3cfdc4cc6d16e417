"""Steps: a mirrored group has two users; one has a laptop and a phone. While the laptop is offline, the other user
writes 5 messages, which the mirror confirms, and leaves. The laptop, still offline, revokes the stolen phone. The phone
then leaves the group. 30 s later the laptop connects and discards the late departure. With --control the phone does not
leave.

Expected (DUR3, DEV5, MIR7): the departure is void, so the user stays and gets the 5 messages from the mirror.
Got: the laptop is a member, but the mirror has deleted the group. The messages are lost and mirror_state stays
`refused`.
Cause, by reading: handle_hosting_timeout in crates/shardfeed-node/src/app/groups/mirrors/hosting.rs deletes a group 20
s after the last departure, although a revocation can void that. decide_mirror_request then refuses the same admission
because of its tombstone.
"""

import sys
import time

from driver import (
    Node,
    create_group,
    link_device,
    poll_until,
    report_failures,
    set_mirror,
    wait_until,
)

relay = Node("relay", flags=["--relay"])
laptop, member = Node("laptop", relay), Node("member", relay)
phone = link_device("phone", laptop, relay)
group_id = create_group(laptop, member)
group_path = f"/v1/groups/{group_id}"
set_mirror(laptop, group_id, relay)
laptop.publish("first", group_id=group_id)
wait_until(
    lambda: all("first" in node.get_texts(group_id=group_id) for node in (phone, member)),
    "first arrives",
)
wait_until(lambda: member.get_mirror_state(group_id) == "active", "the mirror is active")
laptop.stop()

texts = {f"message {index}" for index in range(5)}
for text in texts:
    member.publish(text, group_id=group_id)
wait_until(
    lambda: texts <= member.get_stored_elsewhere_texts(group_id=group_id),
    "the messages are confirmed",
)
member.call("POST", f"{group_path}/leave", {})
wait_until(
    lambda: member.user_id not in phone.list_member_ids(group_id),
    "phone has the member's departure",
)
wait_until(lambda: not member.call("GET", group_path)["waiting_for"], "the member's handover ends")
time.sleep(5)

laptop.start()
laptop.call("DELETE", f"/v1/devices/{phone.get_device_id()}")
if "--control" not in sys.argv:
    phone.call("POST", f"{group_path}/leave", {})
time.sleep(30)
phone.kill()
print("the mirror's state before the revocation arrives:", relay.get_group_state(group_id))

laptop.add_peer(relay)
wait_until(laptop.is_synced, "laptop syncs")
time.sleep(5)
late_entries = laptop.call("GET", "/v1/late-entries")["entries"]
print("late entries:", [entry["kind"] for entry in late_entries])
if late_entries:
    laptop.call(
        "POST",
        "/v1/late-entries/delete",
        {"entry_ids": [entry["entry_id"] for entry in late_entries]},
    )
poll_until(lambda: texts <= laptop.get_texts(group_id=group_id), 65)
print(
    f"laptop: {laptop.get_group_state(group_id)}; mirror_state: {laptop.get_mirror_state(group_id)}"
)
report_failures(
    "confirmed messages that are lost, of 5", len(texts - laptop.get_texts(group_id=group_id))
)
