"""Steps: a thief has an admin's phone. It links a tablet, takes it offline, and retires it on the phone. The user recovers and revokes the
phone. After every member has the revocation, the tablet excludes a member and connects. With --control the thief does not retire it.

Expected (DEV4, DEV6, GRP4; devices.md: it "is cut off like the stolen one"): as with --control, the members refuse the operation.
Got: the member is suspended on every roster until an admin lifts that. fixed/device_retired_by_thief_escapes_suspension.py prints this state
but does not check it. On build 592f0b09 the member is excluded for good.
Cause: App::apply_removed_device_transfer in crates/shardfeed-node/src/app/handover/removed_devices.rs takes all operations of a retired
device, also if a revocation's cut-offs apply to it. An exclusion beyond a cut-off stays in force as a suspension.
"""

import sys
import time

from driver import (
    Node,
    Proxy,
    create_group,
    link_device,
    poll_until,
    recover_device,
    report_failures,
    wait_until,
)

relay = Node("relay", flags=["--relay"])
tablet_proxy = Proxy(relay)
phone, member, victim = (Node(name, relay) for name in ("phone", "member", "victim"))
group_id = create_group(phone, member, victim)
path, phrase = f"/v1/groups/{group_id}", phone.get_phrase()
phone_id = phone.get_device_id()
time.sleep(2)

tablet = link_device("tablet", phone, tablet_proxy)
wait_until(lambda: tablet.get_group_state(group_id) == "member", "the tablet joins")
time.sleep(3)
tablet_proxy.disable()
if "--control" not in sys.argv:
    phone.call("POST", f"/v1/devices/{tablet.get_device_id()}/retire", {})
time.sleep(2)
phone.kill()

new_phone = recover_device("new_phone", phrase, relay)
wait_until(lambda: new_phone.get_group_state(group_id) == "member", "the new phone joins")
time.sleep(3)
new_phone.call("DELETE", f"/v1/devices/{phone_id}")
new_phone.publish("revoked", group_id=group_id)
wait_until(lambda: "revoked" in member.get_texts(group_id=group_id), "the revocation arrives")

tablet.call("DELETE", f"{path}/members/{victim.user_id}")
tablet_proxy.enabled = True
is_excluded = poll_until(lambda: victim.user_id not in member.list_member_ids(group_id), 40)
time.sleep(3)
print("undecided:", [row["kind"] for row in new_phone.call("GET", f"{path}/undecided")["members"]])
report_failures("members that the thief removed after the revocation", int(is_excluded))
