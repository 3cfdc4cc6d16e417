"""Steps: a member sends a photo while offline. Every later read of that file fails. The member leaves and connects, then
deletes the chat, and then chooses Erase now.

Expected: the admin gets the message. The leaver can read its chat until it deletes it, is told that the delivery is
incomplete, and erases nothing before Erase now.
"""

import os

from driver import Node, create_group, poll_until, report_failures, require, wait_until

admin = Node("admin")
member = Node("member", admin)
group_id = create_group(admin, member)
member.stop()
member.start()
path = member.directory / "blobs/own" / member.publish_file(os.urandom(100_000), group_id)[1]
path.unlink()
path.symlink_to(path)


def is_waiting() -> bool:
    return member.get_waiting_reason(group_id) == "delivery"


def is_listed() -> bool:
    return any(group["group_id"] == group_id for group in member.list_all("groups"))


member.call("POST", f"/v1/groups/{group_id}/leave", {})
member.add_peer(admin)
wait_until(lambda: admin.get_texts(group_id=group_id), "the admin has the message")
require(not poll_until(lambda: not is_waiting(), 5), "the leaver shows the file as delivered")
require(bool(member.get_texts(group_id=group_id)), "the leaver cannot read its chat")
member.call("DELETE", f"/v1/groups/{group_id}")
require(not poll_until(lambda: not is_waiting(), 5), "the leaver erased the chat before Erase now")
member.call("POST", f"/v1/groups/{group_id}/discard")
report_failures("chats that outlast Erase now", int(not poll_until(lambda: not is_listed(), 10)))
