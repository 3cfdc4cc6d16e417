"""Steps: a user is offline while another invites it to a group, so the relay stores the invitation. The relay's operator
blocks the invitee by mistake and removes the block. The inviter stays connected, and the invitee connects.
--control lowers and raises `store_bytes_max` instead, which deletes the inbox too.

Expected (B4, STO4): the inviter still holds the invitation, so the invitee gets it within 60 s.
Got: it does not arrive, although all links are synced, until the inviter reconnects. Reply and follow notices behave alike.
Cause (by reading): apply_block in crates/shardfeed-node/src/app/feed/storage.rs purges Topic::Inbox, but announces the refusal
only for Topic::User. The open sessions take the inbox for synced, so RetryRefused has nothing to retry.
"""

import sys
import time

from driver import Node, create_group, poll_until, report_figure

relay = Node("relay", flags=["--relay"])
inviter, invitee = Node("inviter", relay), Node("invitee", relay)
invitee.publish("post")
time.sleep(2)
invitee.stop()
group_id = create_group(inviter)
inviter.call("POST", f"/v1/groups/{group_id}/members", {"user_id": invitee.user_id})
time.sleep(5)
if "--control" in sys.argv:
    relay.call("PUT", "/v1/storage", {"store_bytes_max": 1_000})
    time.sleep(3)
    relay.call("PUT", "/v1/storage", {"store_bytes_max": 10**9})
else:
    relay.call("PUT", f"/v1/blocks/{invitee.user_id}", {})
    time.sleep(3)
    relay.call("DELETE", f"/v1/blocks/{invitee.user_id}")
time.sleep(3)
invitee.start(relay)
is_invited = poll_until(lambda: invitee.get_group_state(group_id) == "invited", 70)
report_figure("the invitation arrived", is_invited, is_invited)
