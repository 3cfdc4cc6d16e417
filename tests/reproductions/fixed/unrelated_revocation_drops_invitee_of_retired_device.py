"""Steps: an admin's tablet invites a newcomer, who joins and writes. One member holds all that, and another is offline. The admin retires
the tablet, and later replaces the phone with the recovery phrase. The new phone joins through the member that was offline, and revokes a
laptop that has linked nothing. The old phone is never revoked. Then all are online. With --control the laptop is not revoked.

Expected (GRP4 "nobody drops off unremoved", DEV5, DEV6): the newcomer stays a member. guarantees.md exempts only the tablet's unsent messages.
Got: the newcomer is `excluded` and listed as `unconfirmed` until an admin invites it again. Builds 592f0b09 and c37bc0e2 pass.
Cause: commit a385a4be, App::append_revocation in crates/shardfeed-node/src/app/membership/revocations.rs. Every revocation by a later primary now
cuts each retired device of an earlier one at what that primary holds, which voids operations that members had received long before.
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
stale_proxy, current_proxy = Proxy(relay), Proxy(relay)
phone, stale = Node("phone", relay), Node("stale", stale_proxy)
current, newcomer = Node("current", current_proxy), Node("newcomer", current_proxy)
group_id, phrase = create_group(phone, stale, current), phone.get_phrase()
tablet, laptop = (link_device(name, phone, relay) for name in ("tablet", "laptop"))
laptop_id = laptop.get_device_id()
for node in (tablet, laptop):
    wait_until(lambda node=node: node.get_group_state(group_id) == "member", f"{node.name} joins")
time.sleep(3)
laptop.kill()
stale_proxy.disable()
invitation = tablet.call("POST", f"/v1/groups/{group_id}/members", {"user_id": newcomer.user_id})
newcomer.call("POST", "/v1/groups/join", invitation)
wait_until(lambda: newcomer.get_group_state(group_id) == "member", "the newcomer joins")
newcomer.publish("hello", group_id=group_id)
wait_until(lambda: "hello" in current.get_texts(group_id=group_id), "the message arrives")
phone.call("POST", f"/v1/devices/{tablet.get_device_id()}/retire", {})
time.sleep(4)
tablet.stop()
phone.stop()

current_proxy.disable()
stale_proxy.enabled = True
new_phone = recover_device("new_phone", phrase, relay)
wait_until(lambda: new_phone.get_group_state(group_id) == "member", "the new phone joins")
time.sleep(4)
if "--control" not in sys.argv:
    new_phone.call("DELETE", f"/v1/devices/{laptop_id}")
time.sleep(3)
current_proxy.enabled = True
is_dropped = poll_until(lambda: newcomer.get_group_state(group_id) != "member", 45)
time.sleep(10 if is_dropped else 0)
print("state:", newcomer.get_group_state(group_id))
print("on the roster:", newcomer.user_id in current.list_member_ids(group_id))
report_failures("members that dropped off unremoved", int(is_dropped))
