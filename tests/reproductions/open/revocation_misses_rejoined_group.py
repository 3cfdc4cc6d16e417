"""Steps: a user joins a group and leaves it. While the primary is offline, the user is invited again and accepts on the
laptop, which syncs with the relay and is then stolen. The primary revokes it and stays online with the relay and the
inviter for 65 s. The laptop then connects to the inviter only, who writes a message.
With --control the user has never been in the group before.

Expected: the revoked laptop does not get the message (DEV4; security.md: the group starts an epoch once the inviter, a
mirror or the primary has both the invitation and the revocation).
Got: it reads the message. The primary stays "invited", so the revocation never reaches the group.
Cause, by reading: retain_unknown_groups in crates/shardfeed-node/src/app/groups/shared_state.rs drops the laptop's late
register, because the primary has a record of the earlier admission. has_primary_joined in root_watches.rs ends the
inviter's root watch, because the primary has a log from that admission.
"""

import sys
import time

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
primary, inviter = Node("primary", relay), Node("inviter", relay)
laptop = link_device("laptop", primary, relay)
laptop_id = laptop.get_device_id()
if "--control" in sys.argv:
    group_id = create_group(inviter)
else:
    group_id = create_group(inviter, primary)
    wait_until(lambda: laptop.get_group_state(group_id) == "member", "the laptop joins")
    primary.call("POST", f"/v1/groups/{group_id}/leave", {})
    wait_until(
        lambda: primary.user_id not in inviter.list_member_ids(group_id), "the departure arrives"
    )
time.sleep(3)
primary.stop()
invite = inviter.call("POST", f"/v1/groups/{group_id}/members", {"user_id": primary.user_id})
laptop.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
wait_until(
    lambda: laptop.get_group_state(group_id) == "member", "the laptop accepts the invitation"
)
time.sleep(4)
laptop.stop()

primary.start()
primary.call("DELETE", f"/v1/devices/{laptop_id}")
primary.add_peer(relay)
time.sleep(65)
print("state on the primary:", primary.get_group_state(group_id))
primary.stop()
relay.stop()
laptop.start(inviter)
inviter.publish("later message", group_id=group_id)
has_message = poll_until(lambda: "later message" in laptop.get_texts(), 20)
report_failures("later messages that the revoked laptop reads, of 1", int(has_message))
