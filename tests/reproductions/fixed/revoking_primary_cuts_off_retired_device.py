"""Steps: a user's phone joins a group. At home, without the relay, the tablet joins it through the phone and writes a message.
The phone is lost. The user recovers on a new phone, retires the tablet, and then revokes the lost phone. The tablet, which was
never suspended or revoked, comes online and stays online. With --control the lost phone is not revoked.

Expected: DUR8, DUR3, DEV6 (no device is revoked unless named). handover.md: from a retired device the receiver takes "Everything".
Got: the message reaches neither the member nor the new phone, and /v1/late-entries does not list it. It is lost when the tablet
is put away. A tablet that is confirmed instead of retired delivers it.
Cause: crates/shardfeed-node/src/app/membership/revocations.rs, append_revocation confirms only the devices that have a log in the
group on this device, and the live ones. The revocation of a former primary therefore also applies to a retired device whose log
the new primary has not seen, and cuts it at zero. handover/logs.rs LogImporter::new then distrusts the sender (is_uncut is false),
and its log is declined. This is not the cause of retired_suspended_device_loses_messages: no suspension is involved.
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
    require,
    wait_until,
)

relay = Node("relay", flags=["--relay"])
phone_proxy, tablet_proxy = Proxy(relay), Proxy(relay)
member, phone = Node("member", relay), Node("phone", phone_proxy)
tablet = link_device("tablet", phone, tablet_proxy)
phrase, phone_id, tablet_id = phone.get_phrase(), phone.get_device_id(), tablet.get_device_id()
time.sleep(1)
tablet_proxy.disable()
group_id = create_group(member, phone)
time.sleep(2)
phone_proxy.disable()
tablet.add_peer(phone)
wait_until(lambda: tablet.get_group_state(group_id) == "member", "the tablet joins")
tablet.publish("message", group_id=group_id)
wait_until(lambda: "message" in phone.get_texts(group_id=group_id), "the phone stores it")
phone.kill()
new_phone = recover_device("new_phone", phrase, relay)
wait_until(lambda: new_phone.get_group_state(group_id) == "member", "the new phone joins")
time.sleep(2)
new_phone.call("POST", f"/v1/devices/{tablet_id}/retire", {})
if "--control" not in sys.argv:
    new_phone.call("DELETE", f"/v1/devices/{phone_id}")
time.sleep(2)
states = {device["device_id"]: device["state"] for device in new_phone.list_all("devices")}
require(states[tablet_id] == "retired", f"the tablet's state is {states[tablet_id]}")
tablet_proxy.enabled = True
wait_until(lambda: tablet.get_status()["is_removed"], "the tablet learns of its retirement")


def count_readers_without_message() -> int:
    return sum("message" not in node.get_texts(group_id=group_id) for node in (member, new_phone))


poll_until(lambda: count_readers_without_message() == 0, 70)
print("late entries:", len(new_phone.call("GET", "/v1/late-entries")["entries"]))
report_failures("devices that lack the retired tablet's message", count_readers_without_message())
