"""Steps: the admin is backed up, and excludes a member while the third member is offline. The admin's device is
restored from the backup, meets the third member and leaves the group. All three then stay connected. --control omits
the restore.

Expected: within 60 s the excluded device's state agrees with the third member's roster (GRP4, B4).
Got: the roster lists the user, whose device stays in the state "excluded" and gets no messages.
Cause: by reading, apply_refusal in crates/shardfeed-node/src/app/groups/removal_checks.rs keeps the signer but not
the signed notice, and is_removal_lost in crates/shardfeed-node/src/app/groups/lost_removals.rs accepts only that
signer's word, who has left.
"""

import shutil
import sys

from driver import SCRATCH, Node, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
admin, member, excluded = (Node(name, relay) for name in ("admin", "member", "excluded"))
group_id = create_group(admin, member, excluded)
excluded.publish("first", group_id=group_id)
wait_until(lambda: "first" in member.get_texts() & admin.get_texts(), "the first message arrives")
member.stop()
admin.call("POST", "/v1/backups", {"output_directory": str(SCRATCH / "backup")})
admin.call("DELETE", f"/v1/groups/{group_id}/members/{excluded.user_id}")
wait_until(lambda: excluded.get_group_state(group_id) == "excluded", "the notice arrives")
excluded.stop()
admin.stop()
if "--control" not in sys.argv:
    shutil.rmtree(admin.directory)
    shutil.copytree(SCRATCH / "backup", admin.directory)
admin.start(relay)
member.start(relay)
admin.call("POST", f"/v1/groups/{group_id}/leave", {})
wait_until(lambda: admin.user_id not in member.list_member_ids(group_id), "the departure arrives")
excluded.start(relay)


def is_consistent() -> bool:
    return (excluded.get_group_state(group_id) == "member") == (
        excluded.user_id in member.list_member_ids(group_id)
    )


poll_until(is_consistent, 100)
print(
    "state:",
    excluded.get_group_state(group_id),
    "on the roster:",
    excluded.user_id in member.list_member_ids(group_id),
)
report_failures(
    "devices whose state contradicts the roster after 100 s, of 1", int(not is_consistent())
)
