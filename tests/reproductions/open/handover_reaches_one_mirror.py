"""Steps: a group has two connected mirrors, and its admin is offline. A member writes a message while offline and
leaves. Its link returns, and it ends its handover and deletes its copy. The mirrors and the leaver stay online for 65
s. The mirror that gave the receipt then loses its disk, and the admin returns to the other. With --control, the
member's link returns before it leaves.

Expected: with two mirrors, wiping one loses nothing (MIR4, B4), so the admin gets the message within 60 s.
Got: the other mirror never gets the message, so no node holds it.
Cause: by reading, finish_handover in crates/shardfeed-node/src/app/groups/handover/mod.rs ends after one mirror's
receipt. The departure leaves no safe epoch and only a member can start one, so update_group_channels in
crates/shardfeed-node/src/app/groups/review.rs suspends the subscription on both mirrors until a member is online.
"""

import sys
import time

from driver import Node, Proxy, create_group, poll_until, report_failures, wait_until

first_mirror = Node("first_mirror", flags=["--relay"])
second_mirror = Node("second_mirror", first_mirror, flags=["--relay"])
mirrors = [first_mirror, second_mirror]
proxy = Proxy(first_mirror)
admin, member = Node("admin", second_mirror), Node("member", proxy)
group_id = create_group(admin, member)
admin.call(
    "PUT", f"/v1/groups/{group_id}/mirrors", {"mirror_ids": [mirror.user_id for mirror in mirrors]}
)
wait_until(
    lambda: all(mirror.get_group_state(group_id) == "member" for mirror in mirrors),
    "both mirrors join",
)
time.sleep(3)
admin.stop()
proxy.disable()
member.publish("last message", group_id=group_id)
if "--control" in sys.argv:
    proxy.enabled = True
    wait_until(
        lambda: member.count_stored_elsewhere(group_id=group_id) == 1,
        "a mirror confirms the message",
    )
    time.sleep(3)
member.call("POST", f"/v1/groups/{group_id}/leave", {})
proxy.enabled = True
poll_until(lambda: not member.call("GET", f"/v1/groups/{group_id}")["waiting_for"], 20)
time.sleep(65)
print("entry_count of the mirrors:", [mirror.get_status()["entry_count"] for mirror in mirrors])
remaining_mirror, lost_mirror = sorted(
    mirrors, key=lambda mirror: mirror.get_status()["entry_count"]
)
lost_mirror.kill()
member.add_peer(remaining_mirror)
admin.start(remaining_mirror)
is_delivered = poll_until(lambda: "last message" in admin.get_texts(group_id=group_id), 60)
report_failures("messages lost with one of two mirrors, of 1", int(not is_delivered))
