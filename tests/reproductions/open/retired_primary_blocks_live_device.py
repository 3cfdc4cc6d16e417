"""Steps: a user has an old phone, a laptop and a new phone. While the laptop is offline, the new phone claims the
primary role and retires the old one, and a group member learns of that. Later the laptop and the member have a direct
link but no relay, and each writes a message. With --control the old phone is not retired.

Expected: the laptop is live, so both have both messages within 60 s (B4; devices.md: a certificate under a superseded
delegation stays valid until a later primary revokes its signer, and a retired device is still trusted).
Got: neither message arrives, and the laptop shows is_linked and the state "member". They arrive only after the laptop
has reached a holder of its user's root.
Cause, by reading: outranks_revokers in crates/shardfeed-node/src/app/groups/admission.rs treats the retirement of the
primary that signed the laptop's certificate like a revocation, so the member refuses the control session.
"""

import sys
import time

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
old_phone, member = Node("old_phone", relay), Node("member", relay)
group_id = create_group(member, old_phone)
laptop, new_phone = (link_device(name, old_phone, relay) for name in ("laptop", "new_phone"))
for device in (laptop, new_phone):
    wait_until(
        lambda device=device: device.get_group_state(group_id) == "member",
        f"{device.name} joins the group",
    )
time.sleep(3)
laptop.stop()
new_phone.call("POST", "/v1/devices/primary", {"phrase": old_phone.get_phrase()})
if "--control" not in sys.argv:
    new_phone.call("POST", f"/v1/devices/{old_phone.get_device_id()}/retire", {})
new_phone.publish("from the new phone", group_id=group_id)
wait_until(
    lambda: "from the new phone" in member.get_texts(), "the member syncs with the new phone"
)
for node in (old_phone, new_phone, relay):
    node.stop()
laptop.start(member)
laptop.publish("from the laptop", group_id=group_id)
member.publish("from the member", group_id=group_id)


def count_missing_messages() -> int:
    return ("from the laptop" not in member.get_texts()) + (
        "from the member" not in laptop.get_texts()
    )


poll_until(lambda: count_missing_messages() == 0, 75)
print(
    f"laptop: is_linked {laptop.get_status()['is_linked']}, group state {laptop.get_group_state(group_id)}"
)
report_failures("messages missing after 75 s on a direct link, of 2", count_missing_messages())
