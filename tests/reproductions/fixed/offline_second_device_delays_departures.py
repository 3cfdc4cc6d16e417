"""Steps: a user has a phone and a laptop that is switched off. There is no relay; the phone has a direct link to a neighbour.
The user leaves a group of which it is the only admin, and declines the neighbour's invitation to another one. After 60 s
the neighbour invites it again, and the user enters that code. With --control the laptop stays online.

Expected: within 60 s the neighbour is the first group's admin and sees the decline; the new code admits the user (B4, GRP9, GRP6, DEL2).
Got: neither departure arrives, and the new code is refused with 403 "joining needs a new invitation" (2 of 2 runs).
REGRESSION: fc745e9 passes. docs/guarantees.md names the admin's delay, but neither that of a decline nor the refused code.
Cause: get_departure_delay in crates/shardfeed-node/src/app/settings/departure_waits.rs holds both for 24 hours of wall clock,
during which an admin can only repeat the code of the declined admission.
"""

import json
import sys
import time
from urllib.error import HTTPError

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

neighbour = Node("neighbour")
phone = Node("phone", neighbour)
laptop = link_device("laptop", phone, phone)
left_id, declined_id = create_group(phone, neighbour), create_group(neighbour)
members_path = f"/v1/groups/{declined_id}/members"
neighbour.call("POST", members_path, {"user_id": phone.user_id})
wait_until(lambda: phone.get_group_state(declined_id) == "invited", "the invitation arrives")
time.sleep(2)
if "--control" not in sys.argv:
    laptop.stop()
time.sleep(2)
phone.call("POST", f"/v1/groups/{left_id}/leave", {})
phone.call("POST", f"/v1/groups/{declined_id}/decline", {})


def read_deliveries() -> dict[str, bool]:
    return {
        "departure": neighbour.call("GET", f"/v1/groups/{left_id}")["role"] == "admin",
        "decline": phone.user_id not in neighbour.list_member_ids(declined_id),
    }


poll_until(lambda: all(read_deliveries().values()), 60)
results = read_deliveries()
try:
    phone.call(
        "POST", "/v1/groups/join", neighbour.call("POST", members_path, {"user_id": phone.user_id})
    )
except HTTPError as error:
    print("POST /v1/groups/join:", error.code, json.load(error)["error"]["message"])
results["second invitation"] = poll_until(
    lambda: phone.get_group_state(declined_id) == "member", 20
)
print(results)
report_failures("failed checks, of 3", sum(not result for result in results.values()))
