"""Steps: an admin excludes a member, writes a message and leaves. A second member, which was offline, then leaves too, so that no epoch
follows either departure. The mirror exports the group. A second mirror imports it, and the last member connects to that one only.

Expected (DEL7, MIR1): the member reads the message.
Got: the second mirror stored the message without its key package.
"""

import time

from driver import SCRATCH, Node, create_group, poll_until, report_failures, require, wait_until

first_mirror = Node("first", flags=["--relay"])
second_mirror = Node("second", first_mirror, flags=["--relay"])
admin, leaver, excluded, member = (
    Node(name, first_mirror) for name in ("admin", "leaver", "excluded", "member")
)
group_id = create_group(admin, leaver, member, excluded)
path = f"/v1/groups/{group_id}"
mirrors = (first_mirror, second_mirror)
admin.call("PUT", f"{path}/mirrors", {"mirror_ids": [node.user_id for node in mirrors]})
wait_until(
    lambda: all(node.get_group_state(group_id) == "member" for node in mirrors), "both mirrors join"
)
wait_until(lambda: leaver.call("GET", path)["mirror_count"] == 2, "the leaver knows the mirrors")
time.sleep(4)
for node in (excluded, member, leaver, second_mirror):
    node.stop()

admin.call("DELETE", f"{path}/members/{excluded.user_id}")
admin.publish("last message", group_id=group_id)
wait_until(
    lambda: admin.count_stored_elsewhere(group_id=group_id) == 1,
    "the first mirror confirms the message",
)
leaver.start()
for node in (admin, leaver):
    node.call("POST", f"{path}/leave", {})
    node.add_peer(first_mirror)
    time.sleep(8)
    node.stop()
bundle_path = str(SCRATCH / "bundle")
result = first_mirror.run_command("bundle", "export", "--group", group_id, bundle_path)
require(result.returncode == 0, f"the export failed: {result.stderr}")
first_mirror.stop()
second_mirror.start()
require(
    second_mirror.run_command("bundle", "import", bundle_path).returncode == 0, "the import failed"
)
member.start(second_mirror)
wait_until(
    lambda: not {admin.user_id, leaver.user_id} & member.list_member_ids(group_id),
    "the departures arrive",
)
is_shown = poll_until(lambda: "last message" in member.get_texts(group_id=group_id), 60)
report_failures("unreadable messages, of 1", int(not is_shown))
