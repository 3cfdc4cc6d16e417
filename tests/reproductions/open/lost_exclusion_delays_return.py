"""Steps: the admin is backed up and excludes the only other member. After 95 s the admin's device is restored from the
backup. Both stay connected. --control restarts the admin without the restore.

Expected: within 60 s the excluded device's state agrees with the admin's roster (GRP4, B4).
Got: the roster lists the user, whose device stays in the state "excluded" until its next check.
Cause: by reading, schedule_removal_check in crates/shardfeed-node/src/app/groups/removal_checks.rs doubles the delay
from 30 s and stops after 14 checks.
"""

import shutil
import sys
import time

from driver import SCRATCH, Node, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
admin, excluded = Node("admin", relay), Node("excluded", relay)
group_id = create_group(admin, excluded)
excluded.publish("first", group_id=group_id)
wait_until(lambda: "first" in admin.get_texts(), "the first message arrives")
admin.call("POST", "/v1/backups", {"output_directory": str(SCRATCH / "backup")})
admin.call("DELETE", f"/v1/groups/{group_id}/members/{excluded.user_id}")
wait_until(lambda: excluded.get_group_state(group_id) == "excluded", "the notice arrives")
time.sleep(95)
admin.stop()
if "--control" not in sys.argv:
    shutil.rmtree(admin.directory)
    shutil.copytree(SCRATCH / "backup", admin.directory)
admin.start(relay)


def is_consistent() -> bool:
    return (excluded.get_group_state(group_id) == "member") == (
        excluded.user_id in admin.list_member_ids(group_id)
    )


poll_until(is_consistent, 70)
print(
    "state:",
    excluded.get_group_state(group_id),
    "on the roster:",
    excluded.user_id in admin.list_member_ids(group_id),
)
report_failures(
    "devices whose state contradicts the roster after 70 s, of 1", int(not is_consistent())
)
