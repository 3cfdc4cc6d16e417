"""Steps: without a connection, an admin of a mirrored group excludes a member, writes a message, leaves and exports the group.
The mirror imports the bundle, and the remaining member connects to it. With --control the admin does not leave.

Expected (DEL7, MIR1): the member reads the message.
Got: the mirror stored the message without its key package.
Cause: App::encode_bundle_packages in crates/shardfeed-node/src/app/control/bundle_keys.rs authenticated the packages with the
key that a leaver draws for the export, which is that of no epoch.
"""

import sys
import time

from driver import SCRATCH, Node, create_group, poll_until, report_failures, require, set_mirror

relay = Node("relay", flags=["--relay"])
admin, member, excluded = (Node(name, relay) for name in ("admin", "member", "excluded"))
group_id = create_group(admin, member, excluded)
set_mirror(admin, group_id, relay)
time.sleep(3)
for node in (member, excluded, relay):
    node.stop()
admin.call("DELETE", f"/v1/groups/{group_id}/members/{excluded.user_id}")
admin.publish("last message", group_id=group_id)
if "--control" not in sys.argv:
    admin.call("POST", f"/v1/groups/{group_id}/leave", {})
bundle_path = str(SCRATCH / "bundle")
result = admin.run_command("bundle", "export", "--group", group_id, bundle_path)
require(result.returncode == 0, f"the export failed: {result.stderr}")
admin.stop()
relay.start()
require(relay.run_command("bundle", "import", bundle_path).returncode == 0, "the import failed")
member.start(relay)
is_shown = poll_until(lambda: "last message" in member.get_texts(group_id=group_id), 60)
report_failures("unreadable messages, of 1", int(not is_shown))
