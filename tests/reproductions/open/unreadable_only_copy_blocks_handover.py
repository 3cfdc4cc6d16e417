"""Steps: a member sends a photo while offline. Every later read of that file fails. The member connects and leaves.

Expected (DUR8): the handover ends once the admin holds everything else.
Got: the member stays at `waiting_for: delivery` until its user discards the group.
Cause: the error may be temporary, and the end of the handover would delete the only copy.
"""

import os

from driver import Node, create_group, poll_until, report_failures, wait_until

admin = Node("admin")
member = Node("member", admin)
group_id = create_group(admin, member)
member.stop()
member.start()
path = member.directory / "blobs/own" / member.publish_file(os.urandom(100_000), group_id)[1]
path.unlink()
path.symlink_to(path)
member.call("POST", f"/v1/groups/{group_id}/leave-and-delete", {})
member.add_peer(admin)
wait_until(lambda: admin.get_texts(group_id=group_id), "the admin has the message")
is_complete = poll_until(lambda: not member.get_waiting_reason(group_id), 30)
report_failures("open handovers", int(not is_complete))
