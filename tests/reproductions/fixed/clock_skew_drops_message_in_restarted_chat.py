"""Steps: as in restarted_direct_chat_drops_offline_message, a user leaves and restarts a direct chat, and the offline partner
then writes in the first group. The user's clock is 60 s ahead. With --control it is right.

Expected (DEL2, GRP13, B4): the user gets the message, because no rule of liveness depends on a wall clock.
Got: it is never delivered, and both list one chat with `waiting_for` null. 5727263 fails too, with any clock.
Cause: has_undelivered_write in crates/shardfeed-node/src/app/chat/direct.rs orders two concurrent entries by
`activity_ms > departure_clock`, which are readings of two devices' clocks.
"""

import sys
import time

from driver import Node, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
user = Node("user", relay, clock_offset_s=0 if "--control" in sys.argv else 60)
partner = Node("partner", relay)
body = {"user_id": partner.user_id, "mirror_ids": [relay.user_id]}
first_id = user.call("POST", "/v1/groups/direct", body)["group_id"]
wait_until(lambda: partner.get_group_state(first_id) == "invited", "the invitation arrives")
partner.call("POST", "/v1/groups/join", {"group_id": first_id})
wait_until(lambda: partner.get_group_state(first_id) == "member", "the partner joins")
time.sleep(3)
partner.stop()
partner.start()
user.call("POST", f"/v1/groups/{first_id}/leave-and-delete", {})
time.sleep(3)
second_id = user.call("POST", "/v1/groups/direct", body)["group_id"]
partner.publish("offline", group_id=first_id)
partner.add_peer(relay)
time.sleep(6)
partner.call("POST", "/v1/groups/join", {"group_id": second_id})
wait_until(
    lambda: partner.call("GET", f"/v1/groups/{second_id}")["state"] == "member",
    "the partner joins again",
)
user.publish("question", group_id=second_id)
partner.publish("answer", group_id=second_id)
wait_until(lambda: "answer" in user.get_texts(), "the answer arrives")
is_delivered = poll_until(lambda: "offline" in user.get_texts(), 61)
for node in (user, partner):
    chats = [(chat["partner_state"], chat["waiting_for"]) for chat in node.list_all("groups")]
    print(f"{node.name}: {chats=}, texts={node.list_timeline_texts(group_id=second_id)}")
report_failures("messages that the user lacks, of 1", int(not is_delivered))
