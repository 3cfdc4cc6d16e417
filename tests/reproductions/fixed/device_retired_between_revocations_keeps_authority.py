"""Steps: a thief has an admin's phone, links a tablet and takes both offline. The user recovers and revokes an unrelated laptop. The thief
then retires the tablet on the phone, which connects. The user revokes the phone. Only then the tablet writes a message, invites the thief's
own account, excludes a member and connects. With --control the laptop is not revoked.

Expected (B3, GRP2, DEV6; devices.md: such a device "is cut off like the stolen one"): the tablet has no authority after the revocation.
Got: the thief's account reads later messages, the forged one is shown, and the member is excluded. No device is named as unreviewed.
Cause: App::append_revocation in crates/shardfeed-node/src/app/membership/revocations.rs confirms each live device for good, also one that a former
primary linked. Commit a385a4be omits only those that are already retired. The later retirement avoids the suspension.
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
phone_proxy, tablet_proxy = Proxy(relay), Proxy(relay)
phone = Node("phone", phone_proxy)
thief, member, victim = (Node(name, relay) for name in ("thief", "member", "victim"))
group_id = create_group(phone, member, victim)
path, phrase = f"/v1/groups/{group_id}", phone.get_phrase()
laptop = link_device("laptop", phone, relay)
wait_until(lambda: laptop.get_group_state(group_id) == "member", "the laptop joins")
laptop_id, phone_id = laptop.get_device_id(), phone.get_device_id()
time.sleep(2)

tablet = link_device("tablet", phone, tablet_proxy)
wait_until(lambda: tablet.get_group_state(group_id) == "member", "the tablet joins")
time.sleep(3)
tablet_proxy.disable()
phone_proxy.disable()
laptop.kill()

new_phone = recover_device("new_phone", phrase, relay)
wait_until(lambda: new_phone.get_group_state(group_id) == "member", "the new phone joins")
time.sleep(3)
if "--control" not in sys.argv:
    new_phone.call("DELETE", f"/v1/devices/{laptop_id}")
phone.call("POST", f"/v1/devices/{tablet.get_device_id()}/retire", {})
phone.add_peer(relay)
time.sleep(5)
phone.kill()
revocation = new_phone.call("DELETE", f"/v1/devices/{phone_id}")
print("unreviewed devices:", len(revocation["unreviewed_device_ids"]))
new_phone.publish("revoked", group_id=group_id)
wait_until(lambda: "revoked" in member.get_texts(group_id=group_id), "the revocations arrive")
member.publish("members only", group_id=group_id)

tablet.publish("forged", group_id=group_id)
invitation = tablet.call("POST", f"{path}/members", {"user_id": thief.user_id})
tablet.call("DELETE", f"{path}/members/{victim.user_id}")
tablet_proxy.enabled = True
time.sleep(15)
thief.call("POST", "/v1/groups/join", invitation)
is_read = poll_until(lambda: "members only" in thief.get_texts(), 30)
is_shown = "forged" in member.get_texts(group_id=group_id)
print("the thief's account reads the message:", is_read, "a member shows the forged one:", is_shown)
print("state of the member that the tablet excluded:", victim.get_group_state(group_id))
report_failures("leaked or forged messages, of 2", is_read + is_shown)
