"""Steps: the only admin leaves with release 0.3.0 (SHARDFEED_BINARY_0_3_0) while the other member is offline. The phone syncs with
the relay and is lost. The relay and the member are upgraded. The user recovers and revokes it, the member returns, and the user leaves again.

Expected (GRP4, GRP9): the user leaves the roster.
Got: the member lists the user as the only admin, and leaving again does nothing.
Cause: that release published no membership heads. Without them, a departure by the new phone could void the admin's additions.
"""

import os
import time

from driver import (
    Node,
    create_group,
    get_binary,
    poll_until,
    recover_device,
    report_failures,
    wait_until,
)

old_binary = os.environ["SHARDFEED_BINARY_0_3_0"]
relay = Node("relay", flags=["--relay"], binary=old_binary)
old_phone, member = (Node(name, relay, binary=old_binary) for name in ("old_phone", "member"))
old_id, phrase = old_phone.get_device_id(), old_phone.get_phrase()
group_id = create_group(old_phone, member)
member.stop()
old_phone.call("POST", f"/v1/groups/{group_id}/leave", {})
time.sleep(5)
old_phone.kill()
relay.stop()
relay.binary = member.binary = get_binary("shardfeed")
relay.start()

new_phone = recover_device("new_phone", phrase, relay)
wait_until(lambda: new_phone.get_group_state(group_id) == "left", "the new phone has the departure")
new_phone.call("DELETE", f"/v1/devices/{old_id}")
member.start(relay)
path = f"/v1/groups/{group_id}"
wait_until(lambda: new_phone.call("GET", path)["is_departure_unverified"], "the new phone says so")
new_phone.call("POST", f"{path}/leave", {})
has_left = poll_until(lambda: new_phone.user_id not in member.list_member_ids(group_id), 75)
report_failures("lost departures", int(not has_left))
