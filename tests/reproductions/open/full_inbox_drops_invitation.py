"""Steps: while a user is offline, an admin invites the user to 5 groups through a relay, and goes offline. A stranger
then invites the user to 600 groups. The user returns. --control omits the stranger's invitations.

Expected: the user lists the admin's 5 invitations, which the relay had stored, within 60 s (LIM9, B4).
Got: the stranger's envelopes evict all 5 from the relay, although the admin and the user are admitted and the
stranger is not.
Cause: by reading, merge_envelope in crates/shardfeed-store/src/replica/inbox.rs evicts the lowest priority
regardless of the sender, and insert_envelope gives each new envelope the highest.
"""

import sys
import time

from driver import Node, poll_until, report_failures, wait_until


def invite_to_new_groups(inviter: Node, count: int) -> set[str]:
    group_ids = {
        inviter.call("POST", "/v1/groups", {"name": f"group {index}"})["group_id"]
        for index in range(count)
    }
    for group_id in group_ids:
        inviter.call("POST", f"/v1/groups/{group_id}/members", {"user_id": invitee.user_id})
    return group_ids


relay = Node("relay", flags=["--relay"])
invitee, admin, stranger = (Node(name, relay) for name in ("invitee", "admin", "stranger"))
relay.call("POST", "/v1/admissions", {"user_ids": [invitee.user_id, admin.user_id]})
invitee.publish("post")
wait_until(lambda: "post" in relay.get_texts(), "the relay stores the invitee's root")
invitee.stop()
group_ids = invite_to_new_groups(admin, 5)
time.sleep(10)
admin.stop()
if "--control" not in sys.argv:
    invite_to_new_groups(stranger, 600)
    time.sleep(20)
stranger.stop()
invitee.start(relay)


def count_missing() -> int:
    return len(group_ids - {group["group_id"] for group in invitee.list_all("groups")})


poll_until(lambda: count_missing() == 0, 65)
print("listed invitations:", len(invitee.list_all("groups")))
report_failures("invitations by the admin that the user lacks, of 5", count_missing())
