"""Steps: a laptop is revoked and learns of it. Its user, who is in no group, then follows and blocks someone on it. With --control
the laptop publishes a post instead.

Expected: API3, WEB2, DEV4. The refusal has the reason `device_removed`, for which the app says "This device was revoked".
Got: the reason is `excluded_from_group`, and the message names the internal own-devices group. Follow and Block in the app show
"You were removed from this group, or your invitation was cancelled. Ask an admin for a new invitation."
Cause: crates/shardfeed-node/src/app/settings/shared_state.rs, append_shared_state, passes on the error of seal_group_content.
follow_user and the other settings do not call require_active_device first.
"""

import json
import sys
import time

from driver import Node, link_device, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
phone, other = Node("phone", relay), Node("other", relay)
laptop = link_device("laptop", phone, relay)
phone.follow(relay)
wait_until(lambda: laptop.list_all("follows"), "the laptop receives settings")
phone.call("DELETE", f"/v1/devices/{laptop.get_device_id()}")
wait_until(lambda: laptop.get_status()["is_removed"], "the laptop learns of its revocation")
time.sleep(3)
requests = (
    [("POST", "/v1/entries", b'{"purpose": "posts", "content": {}}')]
    if "--control" in sys.argv
    else [("PUT", f"/v1/{resource}/{other.user_id}", b"{}") for resource in ("follows", "blocks")]
)
errors = [json.loads(laptop.send_bytes(*request)[1]).get("error", {}) for request in requests]
print(errors)
report_failures(
    "refusals with another reason than device_removed",
    sum(error.get("reason") != "device_removed" for error in errors),
)
