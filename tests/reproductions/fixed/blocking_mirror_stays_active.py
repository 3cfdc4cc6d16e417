"""Steps: the operator of a group's mirror blocks a member, who then sends a file. With --control nobody is blocked.

Expected (MIR5): the member sees the mirror as active only if that keeps the file.
Got: the mirror never keeps it, and stays active.
Cause: a mirror that has been verified since its start counts as active whatever it lacks, and it ignores the uploads of a blocked user.
"""

import sys

from driver import Node, create_group, poll_until, report_failures, set_mirror, wait_until

relay = Node("relay", flags=["--relay"])
admin, member = Node("admin", relay), Node("member", relay)
group_id = create_group(admin, member)
set_mirror(admin, group_id, relay)
wait_until(lambda: member.get_mirror_state(group_id) == "active", "the mirror is active")
admin.stop()
if "--control" not in sys.argv:
    relay.call("PUT", f"/v1/blocks/{member.user_id}", {})
member.publish_file(b"photo" * 10_000, group_id)


def is_state_accurate() -> bool:
    is_kept = "photo" in member.get_stored_elsewhere_texts(group_id=group_id)
    return member.get_mirror_state(group_id) == ("active" if is_kept else "full")


is_accurate = poll_until(is_state_accurate, 60)
if is_accurate and "--control" not in sys.argv:
    relay.call("DELETE", f"/v1/blocks/{member.user_id}")
    wait_until(lambda: member.get_mirror_state(group_id) == "active", "the mirror is active again")
report_failures("mirrors with an inaccurate state, of 1", int(not is_accurate))
