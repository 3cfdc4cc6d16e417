"""Steps: a primary phone is stolen. While the laptop and the other member of a group are offline, the user recovers,
revokes the phone and confirms the laptop. After that the stolen phone revokes the laptop and syncs with that member
over a direct link. The member then returns to the relay. With --control the stolen phone only syncs.

Expected: the laptop stays live. Root entries that a revoked primary signs later are void (DEV8), and no device is
revoked unless the user names it (DEV6).
Got: the replacement signs the thief's revocation itself. The confirmed laptop is revoked, which cannot be undone.
Cause, by reading: restore_root_removals in crates/shardfeed-node/src/app/groups/revocations.rs relies on the roster's
cut-offs to exclude a thief's operations, but a recovered primary names those only after it has synced the group.
"""

import sys
import time

from driver import (
    Node,
    create_group,
    link_device,
    poll_until,
    recover_device,
    report_failures,
    wait_until,
)

relay = Node("relay", flags=["--relay"])
phone, member = Node("phone", relay), Node("member", relay)
phrase, phone_id = phone.get_phrase(), phone.get_device_id()
phone.call("DELETE", "/v1/recovery-phrase")
group_id = create_group(member, phone)
laptop = link_device("laptop", phone, relay)
laptop_id = laptop.get_device_id()
wait_until(lambda: laptop.get_group_state(group_id) == "member", "the laptop joins the group")
time.sleep(2)
for node in (phone, laptop, member):
    node.stop()
replacement = recover_device("replacement", phrase, relay)
replacement.call("DELETE", f"/v1/devices/{phone_id}")
replacement.call("POST", f"/v1/devices/{laptop_id}/confirm", {})
time.sleep(5)

member.start()
phone.start(member)
if "--control" not in sys.argv:
    phone.call("DELETE", f"/v1/devices/{laptop_id}")
phone.publish("message", group_id=group_id)
wait_until(lambda: "message" in member.get_texts(), "the phone syncs with the member")
phone.kill()
member.add_peer(relay)
wait_until(
    lambda: replacement.get_group_state(group_id) == "member", "the replacement joins the group"
)


def get_laptop_state() -> str:
    return next(
        row["state"] for row in replacement.list_all("devices") if row["device_id"] == laptop_id
    )


poll_until(lambda: get_laptop_state() != "live", 20)
print("state of the laptop:", get_laptop_state())
report_failures(
    "confirmed devices that the revoked phone removed, of 1", int(get_laptop_state() != "live")
)
