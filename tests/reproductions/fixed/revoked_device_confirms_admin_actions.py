"""Steps: the primary revokes the admin's laptop while the laptop and the other member are offline. The laptop connects to the relay and learns
that it is revoked. Its user then hides the member's message. With --control the user writes a message instead.

Expected (DEV4: a revoked device "refuses to publish once it knows"): an error, as for a message, an invitation, an appointment or an exclusion.
Got: status 200, although no member ever applies it. `PUT /v1/groups/ID/mirrors` can succeed likewise.
Cause: App::set_hidden in crates/shardfeed-node/src/app/membership/decisions.rs checks the user's role, but not the state of the device.
"""

import json
import sys
import time

from driver import Node, create_group, link_device, report_figure, wait_until

relay = Node("relay", flags=["--relay"])
admin, member = Node("admin", relay), Node("member", relay)
laptop = link_device("laptop", admin, relay)
laptop_id = laptop.get_device_id()
group_id = create_group(admin, member)
entry_id = member.publish("spam", group_id=group_id)["entry_id"]
wait_until(lambda: "spam" in laptop.get_texts(), "the laptop has the message")
laptop.stop()
member.stop()
admin.call("DELETE", f"/v1/devices/{laptop_id}")
time.sleep(2)
admin.stop()
laptop.start(relay)
wait_until(lambda: laptop.get_status()["is_removed"], "the laptop knows of its revocation")
if "--control" in sys.argv:
    body = json.dumps({"group_id": group_id, "content": {"text": "hello"}}).encode()
    status, _ = laptop.send_bytes("POST", "/v1/entries", body)
else:
    status, _ = laptop.send_bytes("PUT", f"/v1/groups/{group_id}/hidden/entries/{entry_id}")
report_figure("status", status, status >= 400)
