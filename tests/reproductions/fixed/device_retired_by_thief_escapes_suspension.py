"""Steps: a thief has an admin's phone. It links a tablet, lets it join a group, takes it offline, and retires it on the phone.
The user recovers and revokes the phone. The call names no unreviewed device, and doctor reports none. A member writes a message.
Only then the thief's tablet writes a message, invites the thief's own account, excludes a member and connects.
With --control the thief does not retire the tablet. With --unseen no member is online while the tablet joins.

Expected (B3, GRP2, DEV6; protocol/devices: step 2 "suspends every device that the stolen one linked"): the tablet has no authority
after the revocation, and the thief's account reads nothing.
Got: members take the tablet's handover as valid. The thief's account becomes a member and reads what was written after the revocation,
the forged message is shown without `late`, and the member is excluded; nothing is listed as undecided. Build 592f0b09 does the same.
With --unseen the invitation is void, but members show the forged message, as late. That is new in commit 420ce23b.
Cause: App::append_suspensions in crates/shardfeed-node/src/app/identity/revocation.rs skips a retired device, although the revoked
primary both linked and retired it. A retirement has no cut-offs, and append_revocation in app/membership/revocations.rs confirms each
device with a log in the group. For --unseen, LogImporter::new in app/handover/logs.rs trusts every retired sender.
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
member_proxy, tablet_proxy = Proxy(relay), Proxy(relay)
phone, thief = Node("phone", relay), Node("thief", relay)
member, victim = Node("member", member_proxy), Node("victim", member_proxy)
group_id = create_group(phone, member, victim)
path, phrase, phone_id = f"/v1/groups/{group_id}", phone.get_phrase(), phone.get_device_id()
time.sleep(2)

if "--unseen" in sys.argv:
    member_proxy.disable()
tablet = link_device("tablet", phone, tablet_proxy)
wait_until(lambda: tablet.get_group_state(group_id) == "member", "the tablet joins")
time.sleep(3)
tablet_proxy.disable()
if "--control" not in sys.argv:
    phone.call("POST", f"/v1/devices/{tablet.get_device_id()}/retire", {})
time.sleep(2)
phone.kill()
member_proxy.enabled = True

new_phone = recover_device("new_phone", phrase, relay)
wait_until(lambda: new_phone.get_group_state(group_id) == "member", "the new phone joins")
time.sleep(3)
revocation = new_phone.call("DELETE", f"/v1/devices/{phone_id}")
print("unreviewed devices:", len(revocation["unreviewed_device_ids"]))
new_phone.publish("revoked", group_id=group_id)
wait_until(lambda: "revoked" in member.get_texts(group_id=group_id), "the revocation arrives")
member.publish("members only", group_id=group_id)

tablet.publish("forged", group_id=group_id)
invitation = tablet.call("POST", f"{path}/members", {"user_id": thief.user_id})
tablet.call("DELETE", f"{path}/members/{victim.user_id}")
tablet_proxy.enabled = True
time.sleep(15)
thief.call("POST", "/v1/groups/join", invitation)
is_read = poll_until(lambda: "members only" in thief.get_texts(), 40)
is_shown = "forged" in member.get_texts(group_id=group_id)
print("the thief's account reads the message:", is_read, "a member shows the forged one:", is_shown)
print("state of the member that the tablet excluded:", victim.get_group_state(group_id))
report_failures("leaked or forged messages, of 2", is_read + is_shown)
