"""Steps: a member sends four photos while offline. One is truncated, one emptied, one deleted from the disk, and one is unreadable
for a while. The member connects and leaves.

Expected (DUR8): the member keeps the group while the read error lasts. Then the admin gets that photo, and the handover ends.
Got: the member stayed at `waiting_for: delivery`.
"""

import os
import time

from driver import (
    SCRATCH,
    Node,
    create_group,
    disable_compression,
    poll_until,
    report_failures,
    require,
)

disable_compression()

admin = Node("admin")
member = Node("member", admin)
group_id = create_group(admin, member)
member.stop()
member.start()
contents = [os.urandom(100_000) for _ in range(4)]
truncated, emptied, deleted, unreadable = (
    member.directory / "blobs/own" / member.publish_file(content, group_id)[1]
    for content in contents
)
os.truncate(truncated, 50_000)
os.truncate(emptied, 0)
deleted.unlink()
unreadable.rename(SCRATCH / "photo")
unreadable.symlink_to(unreadable)
member.call("POST", f"/v1/groups/{group_id}/leave-and-delete", {})
member.add_peer(admin)


def is_handing_over() -> bool:
    return member.get_waiting_reason(group_id) == "delivery"


time.sleep(20)
require(is_handing_over(), "the member deleted a file during a read error")
(SCRATCH / "photo").replace(unreadable)
is_complete = poll_until(lambda: not is_handing_over(), 70)
require(admin.has_bytes_on_disk(contents[3][:64]), "the admin lacks the intact photo")
report_failures("open handovers", int(not is_complete))
