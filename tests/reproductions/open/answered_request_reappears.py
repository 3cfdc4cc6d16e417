"""Steps: a user opens a group link twice, is admitted, and is later excluded. The admin then asks for the group's link again.
With --control, the user opens the link once.

Expected: the admin lists no request, because the user has not asked since its admission (GRP12).
Got: the excluded user is listed as asking to join, so admitting all requests would invite it again.
Cause: crates/shardfeed-node/src/app/groups/links/watches.rs, review_link_watch, reads the whole inbox again, and
links/received.rs, receive_join_request, takes any other nonce than the held one for a new request (by reading).
"""

import sys
import time

from driver import Node, create_group, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
admin, requester = Node("admin", relay), Node("requester", relay)
group_id = create_group(admin)
path = f"/v1/groups/{group_id}"
code = admin.call("POST", f"{path}/link", {})["code"]
for _ in range(1 if "--control" in sys.argv else 2):
    requester.call("POST", "/v1/groups/join", {"invite_code": code})
    wait_until(lambda: admin.call("GET", f"{path}/requests")["requests"], "the request arrives")
    time.sleep(5)
admin.call("POST", f"{path}/requests/admit", {"user_ids": [requester.user_id]})
wait_until(lambda: requester.get_group_state(group_id) == "member", "the requester joins")
admin.call("DELETE", f"{path}/members/{requester.user_id}")
wait_until(lambda: requester.get_group_state(group_id) == "excluded", "the requester is excluded")
requester.stop()
admin.call("POST", f"{path}/link", {})
time.sleep(5)
report_failures(
    "requests listed that nobody made", len(admin.call("GET", f"{path}/requests")["requests"])
)
