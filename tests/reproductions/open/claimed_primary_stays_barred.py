"""Steps: a laptop claims the primary role offline. The phone, unaware of that, retires the laptop. Everyone then syncs
through the relay, and a member writes a group message. With --control the phone retires nothing.

Expected: root and group agree on the laptop. Either it is removed and knows it (DEV4), or it gets the message within
60 s (B4).
Got: the device list shows it as the live primary and it lists the group as "member", but members refuse it. It gets no
message and reports no error.
Cause, by reading: find_unsettled_removal in crates/shardfeed-store/src/replica/superseded.rs ignores a removal of the
present primary. The roster keeps the RevokeDevice operation, which ResumeDevice ends only for a suspension.
"""

import sys
import time

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
phone, member = Node("phone", relay), Node("member", relay)
group_id = create_group(member, phone)
laptop = link_device("laptop", phone, relay)
wait_until(lambda: laptop.get_group_state(group_id) == "member", "the laptop joins the group")
time.sleep(2)
laptop.stop()
laptop.start()
laptop.call("POST", "/v1/devices/primary", {"phrase": phone.get_phrase()})
if "--control" not in sys.argv:
    phone.call("POST", f"/v1/devices/{laptop.get_device_id()}/retire", {})
time.sleep(4)
laptop.add_peer(relay)
time.sleep(8)
member.publish("message", group_id=group_id)
is_consistent = poll_until(
    lambda: "message" in laptop.get_texts() or laptop.get_status()["is_removed"], 75
)
record = next(
    row for row in phone.list_all("devices") if row["device_id"] == laptop.get_device_id()
)
print(
    f"state {record['state']}, is_primary {record['is_primary']}, group state {laptop.get_group_state(group_id)}"
)
report_failures("live devices without the message after 75 s, of 1", int(not is_consistent))
