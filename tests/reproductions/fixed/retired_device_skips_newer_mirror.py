"""Steps: a laptop writes a group message offline and is retired. The admin then adds a mirror, and all members go
offline. The laptop is connected to the mirror for 75 s and stops. The admin returns. With --control the mirror is
added before the laptop goes offline.

Expected: the laptop hands the message over to the mirror, which delivers it (MIR1, B4; handover.md: the receiver may
show an invitation by a member on the sender's roster).
Got: the admin never gets it (3 of 3 runs). A leaver in the same position does hand over. fc745e9 fails too.
Cause: the laptop's roster lacks the mirror, and a mirror that joined by a request has no invitation for
find_invited_role in crates/shardfeed-node/src/app/handover/mod.rs.
"""

import sys
import time

from driver import (
    Node,
    create_group,
    link_device,
    poll_until,
    report_failures,
    set_mirror,
    wait_until,
)

is_control = "--control" in sys.argv
mirror = Node("mirror", flags=["--relay"])
admin, phone = Node("admin", mirror), Node("phone", mirror)
group_id = create_group(admin, phone)
laptop = link_device("laptop", phone, mirror)
wait_until(lambda: laptop.get_group_state(group_id) == "member", "the laptop joins")
if is_control:
    set_mirror(admin, group_id, mirror)
time.sleep(3)
laptop.stop()
laptop.start()
laptop.publish("message", group_id=group_id)
phone.call("POST", f"/v1/devices/{laptop.get_device_id()}/retire", {})
time.sleep(3)
if not is_control:
    set_mirror(admin, group_id, mirror)
time.sleep(3)
admin.stop()
phone.stop()
laptop.add_peer(mirror)
time.sleep(75)
laptop.stop()
admin.start(mirror)
is_delivered = poll_until(lambda: "message" in admin.get_texts(), 60)
report_failures("messages that the mirror did not deliver, of 1", int(not is_delivered))
