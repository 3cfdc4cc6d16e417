"""Steps: two members alternate 20 group messages. A bot has processed the first 9 or 10 and saved the id of the last, which
docs/api.md offers as `after`. Its node is then rebuilt after one damaged byte in an unrelated post, or restored from a backup.
Once the node lists all 20 messages, the bot continues with order=arrival&after=ENTRY_ID. --control only restarts the node.

Expected (API8): the bot gets all remaining messages, also after a 409 with a `resume` value, and by that entry's `resume`.
Got: status 200, and about half of the remaining messages are never returned, after either fault. 3 of 3 runs. fc745e9 fails too.
Cause: resolve_arrival_position in crates/shardfeed-node/src/app/feed/arrivals.rs applies find_shared_position only to `resume`.
For an entry id it returns the entry's new position, and a rebuild or refill assigns positions log by log.
"""

import itertools
import json
import shutil
import sys

from driver import (
    SCRATCH,
    Node,
    create_group,
    disable_compression,
    report_failures,
    require,
    wait_until,
)

disable_compression()

IS_CONTROL = "--control" in sys.argv


def count_skipped_messages(fault: str) -> int:
    first = Node(f"first-{fault}")
    second, bot = Node(f"second-{fault}", first), Node(f"bot-{fault}", first)
    group_id = create_group(first, second, bot)
    path = f"/v1/entries?group_id={group_id}&order=arrival&limit=1000"
    bot.publish("payload to be damaged")
    backup_directory = SCRATCH / f"backup-{fault}"
    require(bot.run_command("backup", str(backup_directory)).returncode == 0, "the backup failed")
    for index in range(20):
        (first, second)[index % 2].publish(f"message {index}", group_id=group_id)
        wait_until(
            lambda index=index: f"message {index}" in bot.get_texts(group_id=group_id),
            "the message arrives",
        )
    entries = bot.call("GET", path)["entries"]
    entry_ids = [entry["entry_id"] for entry in entries]

    bot.stop()
    if fault == "restore" and not IS_CONTROL:
        shutil.rmtree(bot.directory)
        shutil.copytree(backup_directory, bot.directory)
    elif not IS_CONTROL:
        database_path = bot.directory / "store.sqlite"
        database_path.write_bytes(
            database_path.read_bytes().replace(b"to be damaged", b"to be damagee")
        )
    bot.start(first)
    wait_until(lambda: len(bot.get_texts(group_id=group_id)) == 20, "the node lists all messages")

    skipped_count = 0
    for read_count, field in itertools.product((9, 10), ("entry_id", "resume")):
        status, body = bot.send_bytes("GET", f"{path}&after={entries[read_count - 1][field]}")
        page = json.loads(body)
        if status == 409 and field == "entry_id":
            page = bot.call("GET", f"{path}&after={page['error']['resume']}")
        skipped_ids = set(entry_ids[read_count:]) - {entry["entry_id"] for entry in page["entries"]}
        print(
            f"{fault=}, {read_count=}: {status=}, {len(skipped_ids)} of {20 - read_count} messages skipped"
        )
        skipped_count += len(skipped_ids)
    return skipped_count


report_failures(
    "skipped messages", count_skipped_messages("rebuild") + count_skipped_messages("restore")
)
