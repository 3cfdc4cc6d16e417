"""Steps: a member without a link gets a group by bundles from its mirror. The admin writes 3 messages and goes offline,
and a third member leaves. The mirror exports a bundle with --group. The admin returns and writes 6 more messages, which
two exports with --after carry. With --control nobody leaves.

Expected (DEL7): the bundles deliver all 9 messages, or the first export fails.
Got: every command succeeds. The first bundle is empty (86 bytes), and the later ones skip its entries, so the importer
cannot link theirs either. The member gets none of the 9 messages.
Cause, by reading: start_topic in crates/shardfeed-node/src/bundle/export.rs silently skips a group without a current
key. A mirror has none from a departure until a member rekeys. ExportState::start has already saved a cursor beyond the
omitted entries.
"""

import json
import sys
import time

from driver import SCRATCH, Node, create_group, report_failures, set_mirror, wait_until


def carry_bundle(file_name: str, previous_id: str | None) -> str | None:
    """Exports on the mirror and imports on the remote member. Returns the id for the next --after."""
    path = str(SCRATCH / file_name)
    after_flags = ["--after", previous_id] if previous_id else []
    result = relay.run_command("bundle", "export", path, "--group", group_id, *after_flags)
    print(
        f"export of {file_name}: status {result.returncode}",
        " ".join((result.stdout + result.stderr).split()),
    )
    if result.returncode != 0:
        return previous_id
    imported = remote.run_command("bundle", "import", path)
    print(
        f"import: status {imported.returncode}",
        " ".join((imported.stdout + imported.stderr).split()),
    )
    return json.loads(result.stdout)["bundle_id"]


relay = Node("relay", flags=["--relay"])
admin, leaver, remote = (Node(name, relay) for name in ("admin", "leaver", "remote"))
group_id = create_group(admin, leaver, remote)
set_mirror(admin, group_id, relay)
for node in (admin, leaver, remote):
    wait_until(
        lambda node=node: node.get_mirror_state(group_id) == "active",
        f"the mirror is active for {node.name}",
    )
remote.stop()
remote.start()
texts = set()


def publish_messages(prefix: str) -> None:
    for index in range(3):
        texts.add(f"{prefix} {index}")
        admin.publish(f"{prefix} {index}", group_id=group_id)
    wait_until(
        lambda: texts <= admin.get_stored_elsewhere_texts(group_id=group_id),
        "the messages are confirmed",
    )
    time.sleep(3)


publish_messages("early")
admin.stop()
if "--control" not in sys.argv:
    leaver.call("POST", f"/v1/groups/{group_id}/leave", {})
time.sleep(30)
bundle_id = carry_bundle("first.bundle", None)
admin.start(relay)
time.sleep(5)
for name in ("second", "third"):
    publish_messages(name)
    bundle_id = carry_bundle(f"{name}.bundle", bundle_id)
time.sleep(2)
report_failures(
    "messages that no bundle delivered, of 9", len(texts - remote.get_texts(group_id=group_id))
)
