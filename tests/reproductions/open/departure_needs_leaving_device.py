"""Steps: the only admin has a phone and a laptop. While the other member is offline, the admin leaves on the laptop, the phone
applies that, and the laptop is switched off. The member returns and stays connected to the phone.
With --control, the laptop stays on.

Expected: within 60 s the member drops the leaver from its roster and becomes the admin (GRP4, GRP9, B4).
Got: the phone hands over and deletes its copy, but the member keeps the leaver as its only admin, and no epoch starts.
Cause: crates/shardfeed-node/src/app/groups/departure.rs, is_departure_pending, holds only on the device on which the user
left; the others never append the departure, although a member accepts them (by reading).
"""

import sys
import time

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
phone, member = Node("phone", relay), Node("member", relay)
laptop = link_device("laptop", phone, relay)
group_id = create_group(phone, member)
path = f"/v1/groups/{group_id}"
member.publish("hello", group_id=group_id)
wait_until(lambda: "hello" in laptop.get_texts() & phone.get_texts(), "the message arrives")
time.sleep(2)
member.stop()

laptop.call("POST", f"{path}/leave", {})
wait_until(lambda: phone.get_group_state(group_id) == "left", "the phone leaves")
time.sleep(10)
if "--control" not in sys.argv:
    laptop.stop()
member.start(relay)
has_departure = poll_until(lambda: phone.user_id not in member.list_member_ids(group_id), 90)
view = phone.call("GET", path)
print(
    f"phone: state {view['state']}, waiting_for {view['waiting_for']}; member: role {member.call('GET', path)['role']}"
)
report_failures("leavers still on the member's roster after 90 s, of 1", int(not has_departure))
