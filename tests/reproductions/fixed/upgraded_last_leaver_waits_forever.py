"""Steps: under release 0.3.0 ($SHARDFEED_BINARY_0_3_0), a user with two devices writes in a group without other members, and leaves it on the phone.
Both devices and the relay are then upgraded, and stay online. With --control all of it happens under the current release.

Expected (GRP14, DEL8, OPS11; handover.md: the last leaver keeps its copy "for as long as another of its live devices stays offline"):
the phone deletes the group's messages, and has no waiting_for.
Got: it reports waiting_for "delivery" for good. Release 0.3.0 did so too, and the upgrade does not end it.
Cause (by reading): App::awaits_sibling_report in crates/shardfeed-node/src/app/groups/handover/empty_groups.rs waits for `GroupEmpty`
from the laptop, which deleted the group under 0.3.0 and no longer opens its control channel.
"""

import os
import sys
import time

from driver import (
    Node,
    create_group,
    get_binary,
    link_device,
    poll_until,
    report_figure,
    wait_until,
)

current_binary = get_binary("shardfeed")
binary = current_binary if "--control" in sys.argv else os.environ["SHARDFEED_BINARY_0_3_0"]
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


def get_waiting_for() -> str | None:
    return phone.call("GET", f"/v1/groups/{group_id}")["waiting_for"]


is_finished = poll_until(lambda: get_waiting_for() is None, 65)
report_figure("waiting_for", get_waiting_for(), is_finished)
