"""Steps: a junior admin invites a user, who joins and goes offline. Meanwhile the founder, who has not heard of that,
demotes the junior admin. Both admins sync, so both drop the invitee from the roster. The founder writes 5 messages.
The invitee returns. With --control, the founder excludes the junior admin instead of demoting it.

Expected: the invitee, who is on no member's roster, receives none of the messages (B3, GRP2).
Got: the epoch does not change, and the invitee receives and lists all 5.
Cause: crates/shardfeed-core/src/group/roster.rs, Roster::compute and record_removal (by reading). The removal digest
covers exclusions, departures and revocations, but no demotion, although a demotion voids concurrent additions. The
epoch whose key the invitee holds therefore stays safe, and the data channel admits any holder of that key.
"""

import sys
import time

from driver import Node, create_group, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
founder, junior, invitee = (Node(name, relay) for name in ("founder", "junior", "invitee"))
group_id = create_group(founder, junior)
path = f"/v1/groups/{group_id}"
founder.call("PUT", f"{path}/admins/{junior.user_id}", {})
wait_until(lambda: junior.call("GET", path)["role"] == "admin", "the appointment arrives")
founder.stop()

invitee.call(
    "POST", "/v1/groups/join", junior.call("POST", f"{path}/members", {"user_id": invitee.user_id})
)
wait_until(lambda: invitee.get_group_state(group_id) == "member", "the invitee joins")
invitee_epoch_id = invitee.call("GET", path)["epoch_id"]
time.sleep(2)
invitee.stop()
junior.stop()

founder.start(relay)
founder.call("DELETE", f"{path}/{'members' if is_control else 'admins'}/{junior.user_id}")
junior.start(relay)
wait_until(
    lambda: founder.call("GET", path)["undecided_count"] == 1, "the founder lists the void addition"
)
time.sleep(5)
print("invitee on the founder's roster:", invitee.user_id in founder.list_member_ids(group_id))
texts = {f"members only {index}" for index in range(5)}
for text in texts:
    founder.publish(text, group_id=group_id)
print(
    "the founder writes under the invitee's epoch:",
    founder.call("GET", path)["epoch_id"] == invitee_epoch_id,
)

invitee.start(relay)
poll_until(lambda: texts <= invitee.get_texts(), 20)
print("state of the invitee:", invitee.get_group_state(group_id))
report_failures("messages that the non-member lists, of 5", len(texts & invitee.get_texts()))
