"""Steps: on release 0.4.0, a stolen phone links a tablet and retires it. The user recovers and revokes the phone, and retires a laptop that
the revocation suspended. A desktop was confirmed before its retirement. All nodes are upgraded. The tablet then publishes a post.

Expected: at its first start the primary revokes the tablet and the laptop, and keeps the desktop retired. The post is late.
Got: the tablet stayed retired, so that followers showed whatever it published.
"""

import os
import time

from driver import (
    SCRATCH,
    Node,
    Proxy,
    create_group,
    get_binary,
    link_device,
    poll_until,
    report_failures,
    require,
    wait_until,
)

old_binary = os.environ["SHARDFEED_BINARY_0_4_0"]
relay = Node("relay", flags=["--relay"], binary=old_binary)
tablet_proxy = Proxy(relay)
phone, member = (Node(name, relay, binary=old_binary) for name in ("phone", "member"))
group_id = create_group(phone, member)
member.follow(phone)
tablet = link_device("tablet", phone, tablet_proxy, binary=old_binary)
laptop, desktop = (link_device(name, phone, relay, binary=old_binary) for name in ("laptop", "pc"))
for node in (tablet, laptop, desktop):
    wait_until(lambda node=node: node.get_group_state(group_id) == "member", f"{node.name} joins")
tablet.publish("earlier", group_id=group_id)
wait_until(lambda: "earlier" in member.get_texts(), "the message arrives")
phone_id, tablet_id, laptop_id, desktop_id = (
    node.get_device_id() for node in (phone, tablet, laptop, desktop)
)
phrase_path = SCRATCH / "phrase"
phrase_path.write_text(phone.get_phrase())
tablet_proxy.disable()
phone.call("POST", f"/v1/devices/{tablet_id}/retire", {})
time.sleep(2)
for node in (phone, laptop, desktop):
    node.kill()

flags = ("--recover-file", str(phrase_path))
new_phone = Node("new_phone", relay, first_flags=flags, binary=old_binary)
wait_until(lambda: "earlier" in new_phone.get_texts(), "the new phone has the history")
new_phone.call("DELETE", f"/v1/devices/{phone_id}")
new_phone.call("POST", f"/v1/devices/{desktop_id}/confirm", {})
for device_id in (laptop_id, desktop_id):
    new_phone.call("POST", f"/v1/devices/{device_id}/retire", {})


def list_states() -> list[str]:
    states = {device["device_id"]: device["state"] for device in new_phone.list_all("devices")}
    return [states[device_id] for device_id in (tablet_id, laptop_id, desktop_id)]


require(list_states() == ["retired"] * 3, f"the states before the upgrade are {list_states()}")
time.sleep(2)
for node in (new_phone, member, tablet, relay):
    node.stop()
    node.binary = get_binary("shardfeed")
new_phone.start(relay)
states = list_states()
relay.start()
member.start(relay)
tablet.start(tablet_proxy)
new_phone.publish("upgraded", group_id=group_id)
new_phone.publish("upgraded post")
wait_until(lambda: {"upgraded", "upgraded post"} <= member.get_texts(), "the member syncs")
tablet.publish("forged post")
tablet.publish("forged message", group_id=group_id)
tablet_proxy.enabled = True


def list_late_texts() -> set[str]:
    entries = new_phone.call("GET", "/v1/late-entries")["entries"]
    return {entry["content"].get("text") for entry in entries}


checks = {
    "states": states == ["revoked", "revoked", "retired"],
    "late entries": poll_until(lambda: {"forged post", "forged message"} <= list_late_texts()),
    "shown texts": member.get_texts() == {"earlier", "upgraded", "upgraded post"},
    "roster": member.list_member_ids(group_id) == {member.user_id, new_phone.user_id},
}
print(checks, states)
report_failures("failed checks, of 4", list(checks.values()).count(False))
