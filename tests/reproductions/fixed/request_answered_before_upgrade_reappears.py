"""Steps: under release 0.3.0, a user opens the links of 3 groups twice each, is admitted, and is later excluded. The user asks once more
to join the second, and the admin of the first 2 asks for a link again. Both admins are upgraded, and ask for every link
again. With --control the user opens each link once before its admission.

Expected (GRP12): the admins list only the new request to the second group.
Got: they list a request to each group.
Cause: 0.3.0 kept and closed only the last request of a user, and the inbox still holds the earlier one.
Needs SHARDFEED_BINARY_0_3_0.
"""

import os
import sys
import time

from driver import Node, create_group, get_binary, report_figure, wait_until

earlier_binary = os.environ["SHARDFEED_BINARY_0_3_0"]
relay = Node("relay", flags=["--relay"], binary=earlier_binary)
first, second, requester = (
    Node(name, relay, binary=earlier_binary) for name in ("first", "second", "requester")
)
admins = {create_group(admin): admin for admin in (first, first, second)}
group_ids = list(admins)


def call_admins(method: str, resource: str, body=None) -> list:
    return [
        admin.call(method, f"/v1/groups/{group_id}/{resource}", body)
        for group_id, admin in admins.items()
    ]


def count_requests() -> list[int]:
    return [len(page["requests"]) for page in call_admins("GET", "requests")]


def wait_for_state(state: str) -> None:
    wait_until(
        lambda: all(requester.get_group_state(group_id) == state for group_id in group_ids),
        f"the state is {state}",
    )


codes = [link["code"] for link in call_admins("POST", "link", {})]
for _ in range(1 if "--control" in sys.argv else 2):
    for code in codes:
        requester.call("POST", "/v1/groups/join", {"invite_code": code})
    wait_until(lambda: count_requests() == [1, 1, 1], "the requests arrive")
    time.sleep(5)
call_admins("POST", "requests/admit", {"user_ids": [requester.user_id]})
wait_for_state("member")
call_admins("DELETE", f"members/{requester.user_id}")
wait_for_state("excluded")
requester.call("POST", "/v1/groups/join", {"invite_code": codes[1]})
wait_until(lambda: count_requests()[1] == 1, "the new request arrives")
first.call("POST", f"/v1/groups/{group_ids[0]}/link", {})
print("requests under 0.3.0:", count_requests())
requester.stop()
for node in (first, second):
    node.stop()
    node.binary = get_binary("shardfeed")
    node.start(relay)
call_admins("POST", "link", {})
time.sleep(5)
report_figure("requests listed per group", count_requests(), count_requests() == [0, 1, 0])
