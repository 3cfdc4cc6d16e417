"""Steps: two users each start a direct chat with the other before they meet, so the two groups are listed as one. The
link fails. One user writes a message under each id, and exports the listed chat with `bundle export --group`. The other
imports the bundle. --control exports without --group.

Expected: GRP13 ("either id reaches all messages") and DEL7. The importer gets both messages.

Got: 3 of 3 runs fail, and the control passes. Export and import succeed, but the messages of the unlisted id are
missing. No list shows that id, so the user cannot name it.

Cause (by reading): `BundleOptions::includes_topic` in crates/shardfeed-node/src/bundle/export.rs does not expand
`group_ids` with `list_merged_groups`.
"""

import sys
import time

from driver import SCRATCH, Node, Proxy, report_failures, require, wait_until

IS_CONTROL = "--control" in sys.argv

writer, reader = Node("writer"), Node("reader")
group_ids = []
for node, partner in ((writer, reader), (reader, writer)):
    group_ids.append(
        node.call("POST", "/v1/groups/direct", {"user_id": partner.user_id})["group_id"]
    )
    node.publish(node.name, group_id=group_ids[-1])
proxy = Proxy(writer)
reader.add_peer(proxy)
wait_until(
    lambda: all(node.get_texts() == {"writer", "reader"} for node in (writer, reader)),
    "the chats merge",
)
time.sleep(2)
proxy.disable()

for group_id in group_ids:
    writer.publish(group_id, group_id=group_id)
[listed_group] = writer.list_all("groups")
bundle_path = str(SCRATCH / "chat.bundle")
options = () if IS_CONTROL else ("--group", listed_group["group_id"])
require(
    writer.run_command("bundle", "export", bundle_path, *options).returncode == 0,
    "the export failed",
)
require(reader.run_command("bundle", "import", bundle_path).returncode == 0, "the import failed")
report_failures("messages that the bundle omits", len(set(group_ids) - reader.get_texts()))
