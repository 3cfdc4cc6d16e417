"""Steps: without a connection, an admin excludes a member, writes a message, leaves the group and exports it as a bundle.
The remaining member imports the bundle. With --control the admin does not leave.

Expected (DEL7; protocol/bundles.md, "A group that the user left is exported until its handover ends"): the member reads the message.
Got: export and import succeed, and the message is stored, but it is not shown until the leaver connects. 5727263 exports nothing.
Cause, by reading: for a group that was left, App::create_bundle_seal in crates/shardfeed-node/src/app/control/bundle_keys.rs
has no current key. It offers a key drawn for the export, and not that of the epoch in which the message was written.
"""

import sys

from driver import SCRATCH, Node, create_group, poll_until, report_failures, require, wait_until

admin = Node("admin")
member, excluded = Node("member", admin), Node("excluded", admin)
group_id = create_group(admin, member, excluded)
wait_until(lambda: len(member.list_member_ids(group_id)) == 3, "the member has the roster")
member.stop()
excluded.stop()
admin.call("DELETE", f"/v1/groups/{group_id}/members/{excluded.user_id}")
admin.publish("last message", group_id=group_id)
if "--control" not in sys.argv:
    admin.call("POST", f"/v1/groups/{group_id}/leave", {})
bundle_path = str(SCRATCH / "bundle")
result = admin.run_command("bundle", "export", "--group", group_id, bundle_path)
require(result.returncode == 0, f"the export failed: {result.stderr}")
admin.stop()
member.start()
require(member.run_command("bundle", "import", bundle_path).returncode == 0, "the import failed")
is_shown = poll_until(lambda: "last message" in member.get_texts(group_id=group_id), 20)
report_failures("unreadable messages, of 1", int(not is_shown))
