"""Steps: a group has two mirrors, whose link is down. The admin excludes a member, writes a message, leaves, and hands over to
the first mirror. Its operator exports the group, and the second mirror imports the bundle. A member then connects to the second
mirror only. With --control the admin does not leave.

Expected (DEL7, MIR1, MIR4 "Mirrors pass packages to each other"): the member reads the message. Otherwise (DEL8) its
waiting_for is "key" ("Some messages cannot be opened yet").
Got: the import reports no refusal, but stores the message without its key package. The member stores the message and never
shows it. Its waiting_for is null, and the second mirror is "active".
Cause: App::encode_bundle_packages in crates/shardfeed-node/src/app/control/bundle_keys.rs authenticates the packages with the key
of an epoch only if record.state is Left. A mirror has no current key between a departure and the next epoch, so it uses the key
drawn for the export, which accept_bundle_package does not recognise; seal_epoch_keys omits its sync keys for the same reason.
App::find_waiting_reason in views.rs reports "key" only for an epoch whose sync key is held, not for an unreadable message.
"""

import sys
import time

from driver import (
    SCRATCH,
    Node,
    Proxy,
    create_group,
    poll_until,
    report_failures,
    require,
    wait_until,
)

first_mirror, second_mirror = (Node(name, flags=["--relay"]) for name in ("first", "second"))
proxy = Proxy(first_mirror)
second_mirror.add_peer(proxy)
admin, excluded = Node("admin", first_mirror), Node("excluded", first_mirror)
member = Node("member", second_mirror)
group_id = create_group(admin, member, excluded)
mirrors = (first_mirror, second_mirror)
admin.call(
    "PUT", f"/v1/groups/{group_id}/mirrors", {"mirror_ids": [node.user_id for node in mirrors]}
)
wait_until(
    lambda: all(node.get_group_state(group_id) == "member" for node in mirrors), "both mirrors join"
)
admin.publish("first message", group_id=group_id)
wait_until(
    lambda: "first message" in member.get_texts(group_id=group_id), "the first message arrives"
)
time.sleep(4)
proxy.disable()
for node in (excluded, member, second_mirror):
    node.stop()

admin.call("DELETE", f"/v1/groups/{group_id}/members/{excluded.user_id}")
admin.publish("last message", group_id=group_id)
wait_until(
    lambda: "last message" in admin.get_stored_elsewhere_texts(group_id=group_id),
    "the first mirror confirms the message",
)
if "--control" not in sys.argv:
    admin.call("POST", f"/v1/groups/{group_id}/leave", {})
time.sleep(8)
admin.stop()
bundle_path = str(SCRATCH / "bundle")
result = first_mirror.run_command("bundle", "export", "--group", group_id, bundle_path)
require(result.returncode == 0, f"the export failed: {result.stderr}")
first_mirror.stop()
second_mirror.start()
result = second_mirror.run_command("bundle", "import", bundle_path)
require(result.returncode == 0, f"the import failed: {result.stderr}")
print("import:", result.stdout.strip())
member.start(second_mirror)
is_shown = poll_until(lambda: "last message" in member.get_texts(group_id=group_id), 65)
print("waiting_for:", member.call("GET", f"/v1/groups/{group_id}")["waiting_for"])
report_failures("unreadable messages, of 1", int(not is_shown))
