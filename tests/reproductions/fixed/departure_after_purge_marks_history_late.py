"""A departure that is appended after the leaver's purge cuts off all of that device's messages.

Steps: an admin with an offline tablet posts in a group that a home server mirrors. It leaves while it reaches only that server, hands
over and purges. Then it reaches its relay and appends the departure. With `--control` it reaches the relay when it leaves.
The same follows from `POST /discard` before the departure is delivered, from a tablet that repeats the phone's departure after its own
handover, and from a device that is restored from a backup without its message log and leaves before it has refetched that log.
Expected (GRP3, WEB2): the messages precede the departure, so none is `late`.
Result: every message that the device ever wrote in the group is `late`, also on members that had shown it, and also in direct chats.
Members that lacked the messages show them only after a holder's `Witness` (see loss-earlier_mirror_withholds_leavers_history).
Cause: `find_departure_cut_off` (app/chat/late.rs, eb8bc51) cuts a log at 0 if the departure does not name it, but
`list_own_cut_offs` names only the logs that the store holds when `append_pending_departure` runs.
"""

import sys
import time

from driver import Node, Proxy, create_group, link_device, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
leaver_link = Proxy(relay)
leaver, member, server = Node("leaver", leaver_link), Node("member", relay), Node("server", relay)
group_id = create_group(leaver, member)
group_path = f"/v1/groups/{group_id}"
code = leaver.call("POST", f"{group_path}/mirrors", {"user_id": server.user_id})["invite_code"]
server.call("POST", "/v1/groups/join", {"invite_code": code})
wait_until(lambda: member.get_mirror_state(group_id) == "active", "the mirror is active")
tablet = link_device("tablet", leaver, relay)
wait_until(lambda: tablet.get_group_state(group_id) == "member", "the tablet joins")
time.sleep(2)
tablet.stop()
member.stop()
for index in range(3):
    leaver.publish(f"message {index}", group_id=group_id)
wait_until(lambda: leaver.count_stored_elsewhere(group_id=group_id) == 3, "the mirror confirms")

if "--control" not in sys.argv:
    leaver_link.disable()
leaver.call("POST", f"{group_path}/leave-and-delete", {})
leaver.add_peer(server)
wait_until(
    lambda: (
        not any(
            log["kind"] == "group" and log.get("group_id") == group_id
            for log in leaver.list_all("logs")
        )
    ),
    "the leaver purges",
)
leaver_link.enabled = True
member.start(relay)
wait_until(lambda: leaver.user_id not in member.list_member_ids(group_id), "the departure arrives")
wait_until(lambda: len(member.list_timeline(group_id=group_id)) == 3, "the messages arrive")
report_failures(
    "late messages", sum(entry["late"] for entry in member.list_timeline(group_id=group_id))
)
