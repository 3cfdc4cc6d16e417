"""Steps: a user's offline tablet creates a group without other members and writes a note in it. The phone retires the tablet,
which then comes online and hands the group over. With --control the tablet is not retired.

Expected: DEL8, WEB2. The phone has the whole history, so waiting_for is null.
Got: the phone shows the note, and waiting_for stays "history" for good.
Cause: crates/shardfeed-node/src/app/handover/receiver.rs, answer_finish calls finish_sync_with_departed_member only for a live
sender, and that function also ignores a sender of the same user. No other device exists with which a first sync could happen.
"""

import sys
import time

from driver import Node, Proxy, link_device, poll_until, report_figure, wait_until

relay = Node("relay", flags=["--relay"])
proxy = Proxy(relay)
phone = Node("phone", relay)
tablet = link_device("tablet", phone, proxy)
time.sleep(1)
proxy.disable()
group_id = tablet.call("POST", "/v1/groups", {"name": "notes"})["group_id"]
tablet.publish("note", group_id=group_id)
if "--control" not in sys.argv:
    phone.call("POST", f"/v1/devices/{tablet.get_device_id()}/retire", {})
time.sleep(1)
proxy.enabled = True
wait_until(lambda: phone.get_group_state(group_id) == "member", "the phone joins")
wait_until(lambda: "note" in phone.get_texts(group_id=group_id), "the note arrives")


def get_waiting_reason() -> str | None:
    return phone.call("GET", f"/v1/groups/{group_id}")["waiting_for"]


poll_until(lambda: get_waiting_reason() is None, 70)
report_figure("waiting_for", get_waiting_reason(), get_waiting_reason() is None)
