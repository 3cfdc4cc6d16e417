"""Steps: while the phone is off, a tablet creates a group and invites a friend, who is off too. The user has no profile name and
writes nothing. The phone later retires the tablet, which learns of that from the relay while the phone is off again. Then all three
stay online, and the friend enters the code. With --control the tablet also writes a message.

Expected: handover.md, Removed devices ("A device of the same user also joins a group through it"); B4. Phone and friend join.
Got: both stay `joining` for good. Nothing but the group itself is lost.
Cause: crates/shardfeed-node/src/app/handover/progress.rs, is_handing_over is false without a message log, so the retired
device closes the control channel although it holds the only membership log. The invitation prevents a restart.
"""

import sys
import time

from driver import Node, link_device, poll_until, report_figure, wait_until

relay = Node("relay", flags=["--relay"])
phone, friend = Node("phone", relay), Node("friend", relay)
tablet = link_device("tablet", phone, relay)
tablet_id = tablet.get_device_id()
time.sleep(2)
phone.stop()
friend.stop()
group_id = tablet.call("POST", "/v1/groups", {"name": "tea growers"})["group_id"]
invite = tablet.call("POST", f"/v1/groups/{group_id}/members", {"user_id": friend.user_id})
if "--control" in sys.argv:
    tablet.publish("message", group_id=group_id)
time.sleep(2)
tablet.stop()
phone.start(relay)
phone.call("POST", f"/v1/devices/{tablet_id}/retire", {})
time.sleep(2)
phone.stop()
tablet.start(relay)
wait_until(lambda: tablet.get_status()["is_removed"], "the tablet learns of its retirement")
phone.start(relay)
friend.start(relay)
friend.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})


def list_states() -> list[str | None]:
    return [node.get_group_state(group_id) for node in (phone, friend)]


poll_until(lambda: list_states() == ["member"] * 2, 70)
report_figure("states of phone and friend", list_states(), list_states() == ["member"] * 2)
