"""Steps: the partner leaves a direct chat. While the user's laptop is offline, the phone invites
the partner again and writes. The laptop, still offline, deletes the ended chat and then connects.

Expected: the phone keeps the resumed chat.
Got: both devices leave it.
"""

from driver import Node, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
phone, partner = Node("phone", relay), Node("partner", relay)
laptop = link_device("laptop", phone, relay)
group_id = phone.call("POST", "/v1/groups/direct", {"user_id": partner.user_id})["group_id"]
path = f"/v1/groups/{group_id}"
wait_until(lambda: laptop.get_group_state(group_id) == "member", "the laptop joins")
wait_until(lambda: partner.get_group_state(group_id) == "invited", "the invitation arrives")
partner.call("POST", f"{path}/leave", {})
wait_until(
    lambda: all(node.call("GET", path)["partner_state"] == "left" for node in (phone, laptop)),
    "the departure arrives",
)
laptop.stop()
phone.call("POST", "/v1/groups/direct", {"user_id": partner.user_id})
phone.publish("resumed", group_id=group_id)
laptop.start()
laptop.call("DELETE", path)
laptop.add_peer(relay)
has_left = poll_until(lambda: phone.get_group_state(group_id) != "member", 20)
report_failures("resumed chats that the phone left, of 1", int(has_left))
