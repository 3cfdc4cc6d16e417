"""Steps: a user's tablet writes a group message offline and is switched off. The user retires it on the phone. The phone is lost, and the
user recovers and revokes it. The tablet is switched on and stays online. Nobody has stolen anything.
With --second-recovery the user retires the tablet on the first recovered phone, which is never revoked, and revokes the lost phone on a
second recovered one. With --control the lost phone is not revoked.

Expected (DUR8, DUR3, DEV5 "a revocation withdraws nothing; `device late` lists late entries", DEV6; handover.md: from a retired device the
receiver takes "Everything"): the message is shown, or the user can keep it. Build 592f0b09 shows it after 2 s in both variants.
Got: no member and no device of the user gets it. The revocation names no unreviewed device, /v1/late-entries is empty, and a retired
device cannot be confirmed, so no call brings it back.
Cause: commit f20ebd64, App::append_revocation in crates/shardfeed-node/src/app/membership/revocations.rs, removes from confirmed_devices each
retired device whose linker is revoked, unless this very store retired it. It does not ask which primary signed the retirement.
devices.md now states the cut-off, but the loss is not among the known issues.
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
phone, member = Node("phone", relay), Node("member", relay)
group_id = create_group(phone, member)
tablet = link_device("tablet", phone, tablet_proxy)
phrase, phone_id = phone.get_phrase(), phone.get_device_id()
retirement_path = f"/v1/devices/{tablet.get_device_id()}/retire"
wait_until(lambda: tablet.get_group_state(group_id) == "member", "the tablet joins")
tablet.publish("sent", group_id=group_id)
wait_until(lambda: "sent" in member.get_texts(group_id=group_id), "the first message arrives")
time.sleep(2)
tablet_proxy.disable()
tablet.publish("unsent", group_id=group_id)


def replace_phone(old_phone: Node, name: str) -> Node:
    time.sleep(2)
    old_phone.kill()
    device = recover_device(name, phrase, relay)
    wait_until(lambda: device.get_group_state(group_id) == "member", f"{name} joins")
    time.sleep(3)
    return device


if "--second-recovery" in sys.argv:
    phone = replace_phone(phone, "second_phone")
phone.call("POST", retirement_path, {})
new_phone = replace_phone(phone, "new_phone")
if "--control" not in sys.argv:
    revocation = new_phone.call("DELETE", f"/v1/devices/{phone_id}")
    print("unreviewed devices:", len(revocation["unreviewed_device_ids"]))
time.sleep(3)
tablet_proxy.enabled = True
wait_until(lambda: tablet.get_status()["is_removed"], "the tablet learns of its retirement")


def count_readers_without_message() -> int:
    return sum("unsent" not in node.get_texts(group_id=group_id) for node in (member, new_phone))


def list_late_ids() -> list[str]:
    return [entry["entry_id"] for entry in new_phone.call("GET", "/v1/late-entries")["entries"]]


poll_until(lambda: count_readers_without_message() == 0 or list_late_ids(), 70)
new_phone.call("POST", "/v1/late-entries/keep", {"entry_ids": list_late_ids()})
poll_until(lambda: count_readers_without_message() == 0)
report_failures("devices without the retired tablet's message", count_readers_without_message())
