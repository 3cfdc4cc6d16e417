"""Steps: a removed admin has suspended a second one. A more junior admin invites that user again and excludes it. The founder, which
is offline and lacks that exclusion, lifts the suspensions.

Expected (GRP4, GRP2, B3): the excluded user stays excluded and gets no message.
Got: it returns in its first admission, as an admin, and reads the message.
Cause: the junior admin cannot end the first admission, and the founder does not know that it should.
"""

import time

from driver import Node, Proxy, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
rogue_proxy, founder_proxy = Proxy(relay), Proxy(relay)
founder, rogue = Node("founder", founder_proxy), Node("rogue", rogue_proxy)
target, junior, other = (Node(name, relay) for name in ("target", "junior", "other"))
group_id = create_group(founder, rogue, target, junior, other)
path = f"/v1/groups/{group_id}"
for node in (rogue, target, junior):
    founder.call("PUT", f"{path}/admins/{node.user_id}", {})
for node in (rogue, target, junior):
    wait_until(lambda node=node: node.call("GET", path)["role"] == "admin", "the appointment")
time.sleep(1)
rogue_proxy.disable()
founder.call("DELETE", f"{path}/admins/{rogue.user_id}")
for node in (target, other):
    rogue.call("DELETE", f"{path}/members/{node.user_id}")
rogue_proxy.enabled = True
wait_until(lambda: junior.call("GET", path)["undecided_count"] == 2, "both users are suspended")
wait_until(lambda: target.get_group_state(group_id) == "excluded", "the target learns of it")
invitation = junior.call("POST", f"{path}/members", {"user_id": target.user_id})
target.call("POST", "/v1/groups/join", invitation)
wait_until(lambda: target.get_group_state(group_id) == "member", "the target joins again")
time.sleep(3)

founder_proxy.disable()
junior.call("DELETE", f"{path}/members/{target.user_id}")
wait_until(lambda: target.get_group_state(group_id) == "excluded", "the exclusion arrives")
time.sleep(3)
junior.publish("members only", group_id=group_id)
print(
    "the target is listed as undecided:",
    target.user_id in str(junior.call("GET", f"{path}/undecided")),
)
founder.call("POST", f"{path}/lift-suspensions", {"author": rogue.user_id})
founder_proxy.enabled = True
is_read = poll_until(lambda: "members only" in target.get_texts(), 60)
print("the target is on the founder's roster:", target.user_id in founder.list_member_ids(group_id))
print("its role:", target.call("GET", path)["role"])
report_failures("messages that the excluded user lists, of 1", int(is_read))
