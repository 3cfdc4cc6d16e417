"""A retired tablet never delivers its exclusion of the only other member, nor its messages, once its user has left (seed 7089).

Steps: a group has an admin with a phone and a tablet, and one member. Offline, the tablet posts and excludes the member. The phone
retires the tablet and leaves, so the member becomes admin. The tablet reconnects. With `--control` the tablet excludes nobody.
Expected (GRP10, DUR8): the member ends `excluded`, as it does without the retirement or without the departure, or it gets the message.
Result: neither. The member stays admin. The tablet keeps and shows the message, as `member` with `waiting_for: key`. Nothing is deleted.
Cause (by reading): a retired device only hands over, and `find_current_peer` (app/handover/mod.rs) accepts no receiver that its
roster has removed. The phone has left and gives no receipt, so no node takes the exclusion.
"""

import sys
import time

from driver import Node, Proxy, create_group, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
tablet_link = Proxy(relay)
phone, member = Node("phone", relay), Node("member", relay)
tablet = link_device("tablet", phone, tablet_link)
group_id = create_group(phone, member)
group_path = f"/v1/groups/{group_id}"
wait_until(lambda: tablet.get_group_state(group_id) == "member", "the tablet joins")
time.sleep(2)
tablet_link.disable()
tablet.publish("message", group_id=group_id)
if "--control" not in sys.argv:
    tablet.call("DELETE", f"{group_path}/members/{member.user_id}")
phone.call("POST", f"/v1/devices/{tablet.get_device_id()}/retire", {})
phone.call("POST", f"{group_path}/leave", {})
wait_until(lambda: phone.user_id not in member.list_member_ids(group_id), "the departure arrives")
time.sleep(2)
tablet_link.enabled = True
is_delivered = poll_until(
    lambda: (
        member.get_group_state(group_id) == "excluded"
        or "message" in member.get_texts(group_id=group_id)
    ),
    70,
)
print("the tablet shows:", tablet.get_texts(group_id=group_id))
report_failures("undelivered exclusions or messages", int(not is_delivered))
