"""Messages from long before an exclusion become `late` when the excluded user rejoins through a stale member.

Steps: a user writes a message that all members get. One member goes offline. The admin excludes the user, which deletes the chat.
The admin goes offline and gives the user a new code. The user joins through the stale member.
With `--control` the user does not delete the chat.
Expected (GRP3, WEB2): only entries beyond the exclusion's cut-off are `late`.
Result: the user's whole history is `late` on the member and the user, until a holder of the exclusion returns.
Cause: since 3c05c93c a joining device calls `record_own_exclusion` (app/control/lost_removals.rs). Its `list_own_cut_offs` names only
the logs that the device holds, and the purge has deleted its message logs, which are therefore cut at zero.
"""

import sys
import time

from driver import Node, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
admin, member, user = (Node(name, relay) for name in ("admin", "member", "user"))
group_id = create_group(admin, member, user)
group_path = f"/v1/groups/{group_id}"
user.publish("early", group_id=group_id)
wait_until(lambda: all(node.get_texts(group_id=group_id) for node in (admin, member)), "it arrives")
member.stop()
admin.call("DELETE", f"{group_path}/members/{user.user_id}")
wait_until(lambda: user.get_group_state(group_id) == "excluded", "the user has the notice")
if "--control" not in sys.argv:
    user.call("POST", f"{group_path}/leave-and-delete", {})
time.sleep(12)
admin.call("DELETE", f"/v1/peers/{relay.address}")
code = admin.call("POST", f"{group_path}/members", {"user_id": user.user_id})["invite_code"]
admin.stop()
user.call("POST", "/v1/groups/join", {"invite_code": code})
member.start(relay)
print("the user has joined:", poll_until(lambda: user.get_group_state(group_id) == "member", 40))
time.sleep(15)
entries = member.list_timeline(group_id=group_id)
report_failures("late messages", sum(bool(entry.get("late")) for entry in entries))
