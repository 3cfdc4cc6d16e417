"""Steps: two groups have the same two admins and a link each. While the second admin is offline, a user joins the first
group, leaves it and asks again through the link. The link of the second group is reset, and the user then asks through
it and is told "link_invalid". The second admin reaches the relay, and 5 s later the first admin.
With --control, the second admin stays online.

Expected: once they have synced, each admin lists the first request and not the second (GRP12).
Got: the second admin never lists the valid request. It lists the one through the reset link for good, and can admit it.
Cause: crates/shardfeed-node/src/app/groups/links/received.rs, receive_join_request (by reading). It judges a request once,
by the roster at its arrival: it stores that roster's next admission, which is_open later takes for "granted", and stores
no reset count. Reading the inbox again changes nothing, because the nonce is the held one.
"""

import sys
import time

from driver import Node, create_group, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
founder, admin, requester = (Node(name, relay) for name in ("founder", "admin", "requester"))


def is_request_listed(node: Node, group_id: str) -> bool:
    return bool(node.call("GET", f"/v1/groups/{group_id}/requests")["requests"])


def create_linked_group() -> tuple[str, dict]:
    group_id = create_group(founder, admin)
    code = founder.call("POST", f"/v1/groups/{group_id}/link", {})["code"]
    founder.call("PUT", f"/v1/groups/{group_id}/admins/{admin.user_id}", {})
    wait_until(
        lambda: admin.call("GET", f"/v1/groups/{group_id}")["role"] == "admin",
        "the appointment arrives",
    )
    return group_id, {"invite_code": code}


(valid_id, valid_link), (reset_id, reset_link) = create_linked_group(), create_linked_group()
if not is_control:
    admin.stop()

requester.call("POST", "/v1/groups/join", valid_link)
wait_until(lambda: is_request_listed(founder, valid_id), "the first request arrives")
founder.call("POST", f"/v1/groups/{valid_id}/requests/admit", {"user_ids": [requester.user_id]})
wait_until(lambda: requester.get_group_state(valid_id) == "member", "the requester joins")
requester.call("POST", f"/v1/groups/{valid_id}/leave", {})
wait_until(
    lambda: requester.user_id not in founder.list_member_ids(valid_id), "the departure arrives"
)
founder.call("DELETE", f"/v1/groups/{reset_id}/link")
time.sleep(8)
requester.call("POST", "/v1/groups/join", valid_link)
requester.call("POST", "/v1/groups/join", reset_link)
wait_until(lambda: is_request_listed(founder, valid_id), "the second request arrives")
wait_until(
    lambda: requester.call("GET", f"/v1/groups/{reset_id}")["refusal"] == "link_invalid",
    "the refusal arrives",
)

if not is_control:
    founder.stop()
    admin.start(relay)
    time.sleep(5)
    founder.start(relay)
poll_until(
    lambda: is_request_listed(admin, valid_id) and not is_request_listed(admin, reset_id), 60
)
for node in (founder, admin):
    print(f"{node.name} lists the valid request: {is_request_listed(node, valid_id)};", end=" ")
    print(f"the one through the reset link: {is_request_listed(node, reset_id)}")
wrong_count = (not is_request_listed(admin, valid_id)) + is_request_listed(admin, reset_id)
report_failures("wrong request lists on the second admin, of 2", wrong_count)
