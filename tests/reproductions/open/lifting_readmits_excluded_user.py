"""Steps: a junior admin excludes two members while the founder demotes it, so both are suspended. The founder invites the first
one again, and later excludes it and writes 5 messages. The founder then lifts the junior admin's suspensions; its list of
undecided users names only the second member. With --control, the founder invites the second member instead of lifting.

Expected: the user whom the founder excluded stays excluded and gets none of the messages (GRP4, GRP2, B3).
Got: that user is back on the roster, gets the keys and lists all 5.
Cause: crates/shardfeed-node/src/app/groups/commands.rs, remove_from_roster (by reading). It confirms only the suspensions that
Roster::iter_suspensions yields, which omits those of a user who was added again. The exclusion thus ends admission 1 only,
and the lifting revives admission 0, which Roster::get_user_standing reports as active.
"""

import sys

from driver import Node, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
founder, junior, first, second = (
    Node(name, relay) for name in ("founder", "junior", "first", "second")
)
group_id = create_group(founder, junior, first, second)
path = f"/v1/groups/{group_id}"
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
founder.call("DELETE", f"{path}/members/{first.user_id}")
wait_until(lambda: first.get_group_state(group_id) == "excluded", "the founder's exclusion arrives")
texts = {f"members only {index}" for index in range(5)}
for text in texts:
    founder.publish(text, group_id=group_id)
print(
    "the excluded user is listed as undecided:",
    first.user_id in str(founder.call("GET", f"{path}/undecided")),
)

if "--control" in sys.argv:
    founder.call("POST", f"{path}/members", {"user_id": second.user_id})
else:
    founder.call("POST", f"{path}/lift-suspensions", {"author": junior.user_id})
poll_until(lambda: texts <= first.get_texts(), 60)
is_on_roster = first.user_id in founder.list_member_ids(group_id)
print(
    f"the excluded user is on the founder's roster: {is_on_roster}; its own state: {first.get_group_state(group_id)}"
)
report_failures("messages that the excluded user lists, of 5", len(texts & first.get_texts()))
