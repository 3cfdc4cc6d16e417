"""Steps: under release 0.3.0 ($SHARDFEED_BINARY_0_3_0), a user with two devices writes in a group without other members, and leaves it on the phone.
Both devices and the relay are then upgraded, and stay online.

Expected (GRP14, DEL8, OPS11): the phone shows none of the messages and says that they are not delivered, and discarding the group ends that.
A device never infers that a group is empty, so it does not erase them by itself.
"""

import os
import time

from driver import (
    Node,
    create_group,
    get_binary,
    link_device,
    report_figure,
    wait_until,
)

current_binary = get_binary("shardfeed")
binary = os.environ["SHARDFEED_BINARY_0_3_0"]
relay = Node("relay", flags=["--relay"], binary=binary)
phone = Node("phone", relay, binary=binary)
laptop = link_device("laptop", phone, relay, binary=binary)
group_id = create_group(phone)
phone.publish("note", group_id=group_id)
wait_until(lambda: "note" in laptop.get_texts(), "the laptop has the message")
phone.call("POST", f"/v1/groups/{group_id}/leave")
time.sleep(12)
for node in (phone, laptop, relay):
    node.stop()
    node.binary = current_binary
relay.start()
phone.start(relay)
laptop.start(relay)


time.sleep(10)
before = (phone.get_waiting_reason(group_id), phone.get_texts(group_id=group_id))
phone.call("POST", f"/v1/groups/{group_id}/discard")
logs = [log for log in phone.list_all("logs") if log["kind"] == "group"]
after = (
    phone.get_waiting_reason(group_id),
    [log for log in logs if log.get("group_id") == group_id],
)
report_figure(
    "before and after", (before, after), (before, after) == (("delivery", set()), (None, []))
)
