"""Steps: while the founder is offline, an admin adds a mirror, and a member sees that. The founder excludes the admin, so the
mirror's addition is void and it deletes the group. The admin demotes itself on a LAN with the member; neither has heard of the
exclusion. The admin goes offline. The member writes a message, connects to the relay and goes offline. The excluded admin then
connects to the relay. With --control the admin does not demote itself.

Expected (GRP2; MIR7, "a stale member cannot make it rejoin"): the relay, which has seen the exclusion, does not hold the group again
and gives the excluded user nothing.
Got: it joins again on the stale roster and serves the message to the excluded user, who was never online together with its author
after it was written. The admin's departure instead of the demotion also makes it rejoin. d3eb3b1 refuses the member's request.
Cause: App::precedes_tombstone in crates/shardfeed-node/src/app/mirrors/tombstones.rs (a40d922) takes any further removal or
demotion of an inviter as proof of a current roster, also one that the excluded admin signed. It does not require the held exclusion.
"""

import sys
import time

from driver import Node, poll_until, report_failures, require, set_mirror, wait_until

mirror = Node("mirror", flags=["--relay"])
founder, admin, member = (Node(name, mirror) for name in ("founder", "admin", "member"))
group_id = founder.call("POST", "/v1/groups", {"name": "tea", "mirror_ids": []})["group_id"]
for invitee in (admin, member):
    invite = founder.call("POST", f"/v1/groups/{group_id}/members", {"user_id": invitee.user_id})
    invitee.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
    wait_until(lambda node=invitee: node.get_group_state(group_id) == "member", "a user joins")
result = founder.run_command("group", "add-admin", group_id, admin.user_id)
require(result.returncode == 0, f"add-admin failed: {result.stderr}")
time.sleep(3)
founder.stop()
set_mirror(admin, group_id, mirror)
wait_until(lambda: member.get_mirror_state(group_id) == "active", "the member sees the mirror")
for node in (admin, member, mirror):
    node.stop()
founder.start(mirror)
founder.call("DELETE", f"/v1/groups/{group_id}/members/{admin.user_id}")
mirror.start()
wait_until(lambda: mirror.get_group_state(group_id) is None, "the mirror deletes the group", 40)
founder.stop()
mirror.stop()

member.start(mirror)
admin.start(member)
if "--control" not in sys.argv:
    result = admin.run_command("group", "remove-admin", group_id, admin.user_id)
    require(result.returncode == 0, f"remove-admin failed: {result.stderr}")
admin.publish("on the LAN", group_id=group_id)
wait_until(lambda: "on the LAN" in member.get_texts(group_id=group_id), "the LAN has synced")
time.sleep(2)
admin.stop()
mirror.start()
member.publish("stale message", group_id=group_id)
has_rejoined = poll_until(lambda: mirror.get_group_state(group_id) == "member", 30)
poll_until(lambda: member.count_stored_elsewhere(group_id=group_id) == 1, 10)
member.stop()
admin.start(mirror)
is_leaked = poll_until(lambda: "stale message" in admin.get_texts(group_id=group_id), 20)
print(f"the mirror has rejoined: {has_rejoined}; the excluded user reads the message: {is_leaked}")
report_failures("broken promises, of 2", has_rejoined + is_leaked)
