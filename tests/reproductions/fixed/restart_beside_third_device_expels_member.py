"""Steps: a user has a laptop (the primary), a phone and a tablet. While the laptop is off, the phone creates a group. On a LAN
without the relay it invites a friend, who joins, and the tablet syncs all of it. The phone is lost. The laptop revokes it
and writes a message as soon as it can. Then the tablet and the friend connect. With --control the laptop does not write.

Expected (GRP4, DEV5): the friend stays a member, because the live tablet holds the addition.
Got: the laptop restarts the group with an empty roster, and its cut-offs void everything of the phone. The friend cannot post.
Cause: is_source_removed in crates/shardfeed-node/src/app/membership/restart.rs allows the restart while the tablet is live, and
has_other_holder in restart_group ignores devices that the primary linked itself.
"""

import sys
import time

from driver import Node, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
laptop = Node("laptop", relay)
phone, tablet = link_device("phone", laptop, relay), link_device("tablet", laptop, relay)
phone_id = phone.get_device_id()
time.sleep(3)
laptop.stop()
group_id = phone.call("POST", "/v1/groups", {"name": "tea"})["group_id"]
path = f"/v1/groups/{group_id}"
phone.publish("welcome", group_id=group_id)
wait_until(lambda: "welcome" in tablet.get_texts(), "the tablet joins")
time.sleep(4)
phone.stop()
tablet.stop()
phone.start()
tablet.start(phone)
friend = Node("friend", phone, tablet)
invite = phone.call("POST", f"{path}/members", {"user_id": friend.user_id})
friend.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
wait_until(lambda: friend.get_group_state(group_id) == "member", "the friend joins")
friend.publish("thanks", group_id=group_id)
wait_until(lambda: "thanks" in tablet.get_texts(), "the tablet has the friend's message")
time.sleep(2)
for node in (phone, tablet, friend):
    node.stop()
laptop.start(relay)
wait_until(lambda: laptop.get_group_state(group_id), "the laptop lists the group")
laptop.call("DELETE", f"/v1/devices/{phone_id}")
is_restarted = poll_until(lambda: laptop.get_group_state(group_id) == "member", 25)
if is_restarted and "--control" not in sys.argv:
    laptop.publish("note", group_id=group_id)
time.sleep(2)
tablet.start(relay)
friend.start(relay)
time.sleep(15)
poll_until(lambda: friend.user_id in laptop.list_member_ids(group_id), 50)
for node in (laptop, tablet, friend):
    view = node.call("GET", path)
    print(node.name, view["state"], view["waiting_for"], view["undecided_count"], node.get_texts())
report_failures(
    "dropped members, of 1", int(friend.user_id not in tablet.list_member_ids(group_id))
)
