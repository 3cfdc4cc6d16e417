"""Steps: the founder excludes an offline member, and the mirror stores the exclusion. The founder removes the mirror,
which deletes the group. A second admin, offline meanwhile, removes the mirror and adds it again, syncs with it,
writes a message and goes offline. The excluded member then connects to the mirror. --control omits both admins'
mirror changes.

Expected: the excluded member gets no message from a node that has heard of the exclusion (B3, GRP2).
Got: the mirror serves the excluded member, who reads the message.
Cause: by reading, save_tombstone in crates/shardfeed-node/src/app/groups/mirrors/tombstones.rs keeps only the
mirror's admission, and precedes_tombstone accepts any removal of that admission, also a concurrent one.
"""

import sys
import time

from driver import Node, create_group, poll_until, report_failures, set_mirror, wait_until

has_trigger = "--control" not in sys.argv
mirror = Node("mirror", flags=["--relay"])
founder, admin, excluded = (Node(name, mirror) for name in ("founder", "admin", "excluded"))
group_id = create_group(founder, admin, excluded)
group_path = f"/v1/groups/{group_id}"
founder.call("PUT", f"{group_path}/admins/{admin.user_id}")
set_mirror(founder, group_id, mirror)
excluded.publish("first", group_id=group_id)
wait_until(lambda: "first" in admin.get_texts() & founder.get_texts(), "the first message arrives")
wait_until(
    lambda: all(mirror.user_id in node.list_member_ids(group_id) for node in (admin, excluded)),
    "the rosters agree",
)
admin.stop()
excluded.stop()

founder.call("DELETE", f"{group_path}/members/{excluded.user_id}")
wait_until(
    lambda: excluded.user_id not in mirror.list_member_ids(group_id),
    "the mirror stores the exclusion",
)
if has_trigger:
    founder.call("PUT", f"{group_path}/mirrors", {"mirror_ids": []})
    poll_until(lambda: not mirror.call("GET", "/v1/mirrors/hosted")["groups"], 30)
time.sleep(5)
founder.stop()
mirror.stop()

admin.start()
if has_trigger:
    admin.call("PUT", f"{group_path}/mirrors", {"mirror_ids": []})
    admin.call("PUT", f"{group_path}/mirrors", {"mirror_ids": [mirror.user_id]})
mirror.start()
admin.add_peer(mirror)
poll_until(lambda: admin.get_mirror_state(group_id) == "active", 30)
time.sleep(5)
admin.publish("after the exclusion", group_id=group_id)
poll_until(lambda: admin.count_stored_elsewhere(group_id=group_id) == 1, 20)
print("mirror_state:", admin.get_mirror_state(group_id))
admin.stop()

excluded.start(mirror)
is_leaked = poll_until(lambda: "after the exclusion" in excluded.get_texts(), 45)
print("state of the excluded member:", excluded.get_group_state(group_id))
report_failures("messages that the excluded member read after the exclusion, of 1", int(is_leaked))
