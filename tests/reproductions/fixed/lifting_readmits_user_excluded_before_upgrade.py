"""Steps: under release 0.3.0, a junior admin excludes two members while the founder demotes it, so both are suspended. The founder
invites the first one again, and later excludes it. All nodes are upgraded. The founder writes 5 messages, and lifts the junior
admin's suspensions; its list of undecided users names only the second member. With --control the founder excludes the first
member after the upgrade instead.

Expected (GRP4, GRP2, B3; protocol/groups: "so that no lifting restores one"): the user whom the founder excluded stays excluded
and gets none of the messages.
Got: a call on release 0.4.0 puts that user back on the roster. It gets the keys and lists all 5.
Cause: the fix of lifting_readmits_excluded_user acts only when the exclusion is appended (remove_from_roster in
crates/shardfeed-node/src/app/membership/commands.rs). App::lift_suspensions does not repeat the exclusions of earlier admissions of
users whose last admission a valid exclusion has ended, so it revives admission 0 in a group of an earlier release.
Needs SHARDFEED_BINARY_0_3_0.
"""

import os
import sys
import time

from driver import Node, create_group, get_binary, poll_until, report_failures, wait_until

earlier_binary = os.environ["SHARDFEED_BINARY_0_3_0"]
relay = Node("relay", flags=["--relay"], binary=earlier_binary)
devices = [
    Node(name, relay, binary=earlier_binary) for name in ("founder", "junior", "first", "second")
]
founder, junior, first, second = devices
group_id = create_group(*devices)
path = f"/v1/groups/{group_id}"


def upgrade_nodes() -> None:
    for node in (*devices, relay):
        node.stop()
        node.binary = get_binary("shardfeed")
    relay.start()
    for node in devices:
        node.start(relay)
    time.sleep(5)


founder.call("PUT", f"{path}/admins/{junior.user_id}", {})
wait_until(lambda: junior.call("GET", path)["role"] == "admin", "the appointment arrives")
relay.stop()
founder.call("DELETE", f"{path}/admins/{junior.user_id}")
for node in (first, second):
    junior.call("DELETE", f"{path}/members/{node.user_id}")
relay.start()
wait_until(lambda: founder.call("GET", path)["undecided_count"] == 2, "both members are suspended")
wait_until(lambda: first.get_group_state(group_id) == "excluded", "the first member learns of it")
first.call(
    "POST", "/v1/groups/join", founder.call("POST", f"{path}/members", {"user_id": first.user_id})
)
wait_until(lambda: first.get_group_state(group_id) == "member", "the first member joins again")

if "--control" in sys.argv:
    upgrade_nodes()
founder.call("DELETE", f"{path}/members/{first.user_id}")
wait_until(lambda: first.get_group_state(group_id) == "excluded", "the founder's exclusion arrives")
if "--control" not in sys.argv:
    upgrade_nodes()
texts = {f"members only {index}" for index in range(5)}
for text in texts:
    founder.publish(text, group_id=group_id)
print(
    "the excluded user is listed as undecided:",
    first.user_id in str(founder.call("GET", f"{path}/undecided")),
)
founder.call("POST", f"{path}/lift-suspensions", {"author": junior.user_id})
poll_until(lambda: texts <= first.get_texts(), 60)
print(
    "the excluded user is on the founder's roster:",
    first.user_id in founder.list_member_ids(group_id),
)
report_failures("messages that the excluded user lists, of 5", len(texts & first.get_texts()))
