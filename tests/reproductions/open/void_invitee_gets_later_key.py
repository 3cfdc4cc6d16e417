"""Steps: in a mirrored group, the founder demotes an offline admin, who concurrently invites an offline user. The
inviter connects and learns that the addition is void. The founder then excludes another member, which starts a new
epoch. Only then does the invitee connect. With --control the founder also excludes the invitee.

Expected (GRP2, GRP8, SEC1): a node that knows that a user is not on the roster gives that user no key.
Got: the invitee's store holds the secret of the new epoch. The unchanged client shows no message with it.
Cause, by reading: review_offers in crates/shardfeed-node/src/app/groups/invitations.rs withdraws only the offers to
removed invitees, and seal_offers seals the current keys into every remaining one.
"""

import sys
import time

from driver import Node, create_group, poll_until, report_failures, require, set_mirror, wait_until

relay = Node("relay", flags=["--relay"])
founder, inviter, excluded = (Node(name, relay) for name in ("founder", "inviter", "excluded"))
invitee = Node("invitee")
group_id = create_group(founder, inviter, excluded)
group_path = f"/v1/groups/{group_id}"
set_mirror(founder, group_id, relay)
founder.call("PUT", f"{group_path}/admins/{inviter.user_id}", {})
wait_until(lambda: inviter.call("GET", group_path)["role"] == "admin", "the appointment arrives")
inviter.stop()
founder.call("DELETE", f"{group_path}/admins/{inviter.user_id}")
inviter.start()
inviter.call("POST", f"{group_path}/members", {"user_id": invitee.user_id})
inviter.add_peer(relay)
wait_until(
    lambda: invitee.user_id not in inviter.list_member_ids(group_id),
    "inviter learns that the addition is void",
)
time.sleep(3)
if "--control" in sys.argv:
    founder.call("DELETE", f"{group_path}/members/{invitee.user_id}")
founder.call("DELETE", f"{group_path}/members/{excluded.user_id}")
founder.publish("after the rekey", group_id=group_id)
epoch_id = bytes.fromhex(founder.call("GET", group_path)["epoch_id"])
wait_until(
    lambda: "after the rekey" in inviter.get_texts(group_id=group_id), "inviter has the new key"
)

invitee.add_peer(relay)
poll_until(lambda: invitee.get_group_state(group_id) == "invited", 20)
print("the invitee's state:", invitee.get_group_state(group_id))
require(invitee.user_id not in founder.list_member_ids(group_id), "the invitee is on the roster")
for node in (founder, inviter, excluded, invitee, relay):
    node.stop()
# In a member's record, an epoch id is followed by a variant byte and the 32-byte epoch secret.
secret = (founder.directory / "store.keys").read_bytes().split(epoch_id)[1][1:33]
require(
    inviter.has_bytes_on_disk(secret),
    "a member lacks the extracted bytes, so they are not the epoch secret",
)
require(
    not any(node.has_bytes_on_disk(secret) for node in (relay, excluded)),
    "the extracted bytes are not secret",
)
report_failures(
    "non-members that hold the current epoch secret", int(invitee.has_bytes_on_disk(secret))
)
