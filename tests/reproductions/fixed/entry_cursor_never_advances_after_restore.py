"""Steps: a bot's node is restored from a backup. After the restore, a member writes 20 group messages. On each poll the bot
processes at most 5 entries of the response and continues with order=arrival&after=ID of the last processed entry.
--control only restarts the node.

Expected (API8): the bot reaches all 20 messages. None of them existed before the restore.
Got: every poll returns the same page, so the bot repeats messages 0 to 4 and never reaches the others. 3 of 3 runs.
A regression: fc745e9 and 4d696d3 pass.
Cause: find_reset_position in crates/shardfeed-node/src/app/feed/arrival_resets.rs rewinds the id of each entry written up to
10 minutes after the restore, on every request and without expiry, unless it was the first or last of a page.
"""

import shutil
import sys

from driver import SCRATCH, Node, create_group, report_failures, require, wait_until

author = Node("author")
bot = Node("bot", author)
group_id = create_group(author, bot)
require(bot.run_command("backup", str(SCRATCH / "backup")).returncode == 0, "the backup failed")
bot.stop()
if "--control" not in sys.argv:
    shutil.rmtree(bot.directory)
    shutil.copytree(SCRATCH / "backup", bot.directory)
bot.start(author)
for index in range(20):
    author.publish(f"message {index}", group_id=group_id)
wait_until(lambda: len(bot.get_texts(group_id=group_id)) == 20, "the messages arrive")
processed_ids = []
for _ in range(50):
    cursor = f"&after={processed_ids[-1]}" if processed_ids else ""
    page = bot.call("GET", f"/v1/entries?group_id={group_id}&order=arrival{cursor}")
    processed_ids += [entry["entry_id"] for entry in page["entries"][:5]]
print("processed entries:", len(processed_ids))
report_failures("messages not reached in 50 polls, of 20", 20 - len(set(processed_ids)))
