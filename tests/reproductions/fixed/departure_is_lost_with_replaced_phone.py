"""A departure that has reached only the relay never reaches the group if the user replaces the phone.

Steps: the only admin leaves while the other member is offline, and its phone syncs with the relay. The user then moves to a new
phone with the recovery phrase and retires the old one, which stays online (`--lost`: the old one is off and is revoked). The member
returns. With `--control` the old phone is not retired.
Expected (GRP4, GRP9, B4): the user leaves the roster, and the member becomes admin.
Result: the user's devices show `left`. The member lists the user as the only admin for good, and nobody
can invite or exclude.
Cause: the new phone has the departure as a setting but no epoch key, and `handle_shared_departure` (app/membership/departure.rs) and
`recheck_departures` (removal_checks.rs) then append nothing. The retired phone is refused in every control session, so
`append_pending_departure` never runs. decline_of_absent_device_blocks_invitations has the same first cause.
"""

import sys
import time

from driver import Node, create_group, poll_until, recover_device, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
old_phone, member = Node("old_phone", relay), Node("member", relay)
old_id, phrase = old_phone.get_device_id(), old_phone.get_phrase()
group_id = create_group(old_phone, member)
time.sleep(2)
member.stop()
old_phone.call("POST", f"/v1/groups/{group_id}/leave", {})
time.sleep(3)
if "--lost" in sys.argv:
    old_phone.kill()

new_phone = recover_device("new_phone", phrase, relay)
wait_until(lambda: new_phone.get_group_state(group_id) == "left", "the new phone has the departure")
if "--lost" in sys.argv:
    new_phone.call("DELETE", f"/v1/devices/{old_id}")
elif "--control" not in sys.argv:
    new_phone.call("POST", f"/v1/devices/{old_id}/retire", {})
time.sleep(3)

member.start(relay)
has_left = poll_until(lambda: new_phone.user_id not in member.list_member_ids(group_id), 75)
print("the member's role:", member.call("GET", f"/v1/groups/{group_id}")["role"])
report_failures("lost departures", int(not has_left))
