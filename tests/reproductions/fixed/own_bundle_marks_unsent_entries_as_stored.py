"""Steps: a device that has never had a peer takes a backup, publishes a post and a group message, and exports a bundle.
Its disk dies. The user restores the backup and imports the bundle. With --control the backup is taken after the writes.

Expected (DUR5: "`stored_elsewhere` means a peer confirmed the entry"): neither entry has the mark.
Got: both have it, although this device is the only node that ever existed.
Cause: is_stored_elsewhere in crates/shardfeed-node/src/app/feed/receipts.rs is true for every own entry outside the unconfirmed
range, and an import from a bundle does not extend that range as handle_returned_entries does for forwarded entries.
"""

import shutil
import sys

from driver import SCRATCH, Node, create_group, report_failures, require

device = Node("device")
group_id = create_group(device)
backup_path, bundle_path = SCRATCH / "backup", str(SCRATCH / "bundle")
if "--control" not in sys.argv:
    device.run_command("backup", str(backup_path))
device.publish("post")
device.publish("message", group_id=group_id)
if "--control" in sys.argv:
    device.run_command("backup", str(backup_path))
device.run_command("bundle", "export", bundle_path)
device.stop()
shutil.rmtree(device.directory)
shutil.copytree(backup_path, device.directory)
device.start()
device.run_command("bundle", "import", bundle_path)
require(device.get_texts() == {"post", "message"}, f"the import gave {device.get_texts()}")
marked_count = device.count_stored_elsewhere() + device.count_stored_elsewhere(group_id=group_id)
report_failures("entries marked stored_elsewhere", marked_count)
