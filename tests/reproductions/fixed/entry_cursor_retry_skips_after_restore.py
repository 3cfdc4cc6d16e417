"""Steps: two members alternate 20 group messages, and a bot saves the id of the last one that it processed. Its node is
restored from an earlier backup and refills. (1) The only client sends order=arrival&after=ID twice, as after a lost response.
(2) The authors' clocks are one hour ahead, and it sends the request once. --control only restarts the node.

Expected (API8, DEL2; docs/api.md: "messages can repeat but none is skipped"): each response has all unprocessed messages.
Got: (1) if ID is last in the new order, the first response is complete and the retry is empty. (2) About half are skipped.
3 of 3 runs. fc745e9 fails too, so the fix of entry_cursor_skips_after_rebuild is incomplete.
Cause: crates/shardfeed-node/src/app/feed/arrival_resets.rs. (1) record_page_boundaries assumes that the client processed the
response, so a GET changes the meaning of its own cursor. (2) find_reset_position compares the author's timestamp with the
local time of the restore.
"""

import shutil
import sys

from driver import SCRATCH, Node, create_group, report_failures, require, wait_until


def count_skipped_messages(case: str) -> int:
    offset_s = 3600 if case == "skew" else 0
    first = Node(f"first-{case}", clock_offset_s=offset_s)
    second, bot = Node(f"second-{case}", first, clock_offset_s=offset_s), Node(f"bot-{case}", first)
    # The refill's order of logs is random, so the groups differ in which author writes last.
    group_ids = [create_group(first, second, bot) for _ in range(6)]
    backup_directory = SCRATCH / f"backup-{case}"
    require(bot.run_command("backup", str(backup_directory)).returncode == 0, "the backup failed")

    def list_entry_ids(group_id: str, cursor: str = "") -> list[str]:
        page = bot.call("GET", f"/v1/entries?group_id={group_id}&order=arrival{cursor}")
        return [entry["entry_id"] for entry in page["entries"]]

    for index in range(20):
        for group_index, group_id in enumerate(group_ids):
            (first, second)[(index + group_index) % 2].publish(
                f"message {index}", group_id=group_id
            )
        for group_id in group_ids:
            wait_until(
                lambda index=index, group_id=group_id: (
                    f"message {index}" in bot.get_texts(group_id=group_id)
                ),
                "the message arrives",
            )
    original_ids = {group_id: list_entry_ids(group_id) for group_id in group_ids}
    bot.stop()
    if "--control" not in sys.argv:
        shutil.rmtree(bot.directory)
        shutil.copytree(backup_directory, bot.directory)
    bot.start(first)
    read_count, skipped_count = (11 if case == "skew" else 19), 0
    for group_id, entry_ids in original_ids.items():
        wait_until(
            lambda group_id=group_id: len(bot.get_texts(group_id=group_id)) == 20,
            "the node refills",
        )
        cursor = f"&after={entry_ids[read_count - 1]}"
        counts = [
            len(set(entry_ids[read_count:]) - set(list_entry_ids(group_id, cursor)))
            for _ in range(2)
        ]
        print(f"{case}: skipped by the request and by its retry: {counts}")
        skipped_count += max(counts)
    return skipped_count


report_failures(
    "skipped messages", count_skipped_messages("retry") + count_skipped_messages("skew")
)
