"""Steps: a bot's node is backed up under release 0.3.0, and all nodes are upgraded. Two members alternate 20 messages in each
of 4 groups. The bot has processed 11 of each in arrival order, and saved the id of the last. Its node is restored from the
backup and refills. The only client then sends order=arrival&after=ID once. With --control the backup is taken after the upgrade.

Expected (API8, OPS11; docs/api.md: after a restore "messages can repeat but none is skipped"): all 9 other messages, also
after a 409 with a `resume` value.
Got: about half of them are skipped for good.
Cause: App::record_arrival_reset in crates/shardfeed-node/src/app/feed/arrival_resets.rs records no reset if the store has no
ArrivalOrder, as every store of an earlier release, although IdentityRecord::open has just detected the restore. The same holds
for a rollback to upgrade-backup-N that is followed by another upgrade.
Needs SHARDFEED_BINARY_0_3_0.
"""

import json
import os
import shutil
import sys

from driver import SCRATCH, Node, create_group, get_binary, report_failures, require, wait_until

earlier_binary = os.environ.get("SHARDFEED_BINARY_0_3_0")
require(earlier_binary, "SHARDFEED_BINARY_0_3_0 is not set")
first = Node("first", binary=earlier_binary)
second, bot = (Node(name, first, binary=earlier_binary) for name in ("second", "bot"))
group_ids = [create_group(first, second, bot) for _ in range(4)]
backup_directory = SCRATCH / "backup"


def create_backup() -> None:
    require(bot.run_command("backup", str(backup_directory)).returncode == 0, "the backup failed")


def list_entry_ids(group_id: str, cursor: str = "") -> list[str]:
    status, body = bot.send_bytes("GET", f"/v1/entries?group_id={group_id}&order=arrival{cursor}")
    page = json.loads(body)
    if status == 409:
        return list_entry_ids(group_id, f"&after={page['error']['resume']}")
    return [entry["entry_id"] for entry in page["entries"]]


if "--control" not in sys.argv:
    create_backup()
for node in (first, second, bot):
    node.stop()
    node.binary = get_binary("shardfeed")
first.start()
for node in (second, bot):
    node.start(first)
if "--control" in sys.argv:
    create_backup()
for index in range(20):
    for group_index, group_id in enumerate(group_ids):
        (first, second)[(index + group_index) % 2].publish(f"message {index}", group_id=group_id)
    wait_until(
        lambda index=index: all(
            f"message {index}" in bot.get_texts(group_id=group_id) for group_id in group_ids
        ),
        f"message {index} arrives",
    )
original_ids = {group_id: list_entry_ids(group_id) for group_id in group_ids}
bot.stop()
shutil.rmtree(bot.directory)
shutil.copytree(backup_directory, bot.directory)
bot.start(first)
wait_until(
    lambda: all(len(bot.get_texts(group_id=group_id)) == 20 for group_id in group_ids),
    "the node refills",
)
skipped_count = sum(
    len(set(entry_ids[11:]) - set(list_entry_ids(group_id, f"&after={entry_ids[10]}")))
    for group_id, entry_ids in original_ids.items()
)
report_failures("skipped messages, of 36", skipped_count)
