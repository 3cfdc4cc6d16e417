"""Steps: a member without a link writes a message and leaves, so its device keeps the only copy for a handover. It runs
`bundle export --group GROUP_ID`, and the admin imports the file. With --control the member does not leave.

Expected: DEL7 and docs/protocol/bundles.md, as for bundle_omits_group_without_key. The bundle carries the group.
Got: the export succeeds with a file of 86 bytes that holds nothing. Neither the message nor the departure can reach a
valley with no link, and nothing tells the user. The message stays on the leaver's device.
Cause: crates/shardfeed-node/src/bundle/export.rs. resolve_position accepts any listed group, and start_topic silently skips
it when create_bundle_seal returns None, which it does unless the state is `member` (control/bundle_keys.rs, find_member_group).
"""

import sys

from driver import SCRATCH, Node, create_group, poll_until, report_failures, require

admin = Node("admin")
member = Node("member", admin)
group_id = create_group(admin, member)
admin.stop()
member.publish("farewell", group_id=group_id)
if "--control" not in sys.argv:
    member.call("POST", f"/v1/groups/{group_id}/leave")
bundle_path = str(SCRATCH / "group.bundle")
export = member.run_command("bundle", "export", bundle_path, "--group", group_id)
print(f"export: status {export.returncode} {export.stdout.strip()} {export.stderr.strip()}")
member.stop()
admin.start()
is_correct = False
if export.returncode == 0:
    require(admin.run_command("bundle", "import", bundle_path).returncode == 0, "the import failed")
    is_correct = poll_until(lambda: "farewell" in admin.get_texts(group_id=group_id), 5)
report_failures("groups that the bundle did not carry", int(not is_correct))
