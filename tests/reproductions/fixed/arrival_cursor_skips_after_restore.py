"""Steps: a bot's node is backed up. The bot then reads 50 group messages, publishes a post for each, and saves `resume`.
The node stops and is restored from the backup. A member writes 10 new messages. The bot continues with its `resume`.
--control restarts the node without the restore.

Expected: API8, the bot reads the 10 new messages, or gets an error that tells it to start again.

Got: status 200 and empty pages, although the node lists the messages.

Cause (by reading): `EntryCursor` in crates/shardfeed-store/src/query/mod.rs holds an arrival position without the
store's incarnation. A restored store assigns the positions after the backup again, and `list_entries` in
crates/shardfeed-node/src/app/feed/entries.rs accepts the old cursor. Bundle cursors do compare the incarnation.
"""

import json
import shutil
import sys

from driver import SCRATCH, Node, create_group, report_failures, require, wait_until

IS_CONTROL = "--control" in sys.argv

member = Node("member")
bot = Node("bot", member)
group_id = create_group(member, bot)
path = f"/v1/entries?group_id={group_id}&order=arrival&limit=1000"
backup_directory = SCRATCH / "backup"
require(bot.run_command("backup", str(backup_directory)).returncode == 0, "the backup failed")
for index in range(50):
    member.publish(f"old {index}", group_id=group_id)
    wait_until(
        lambda index=index: f"old {index}" in bot.get_texts(group_id=group_id),
        "the message arrives",
    )
    bot.publish(f"digest {index}")
resume = bot.call("GET", path)["resume"]

bot.stop()
if not IS_CONTROL:
    shutil.rmtree(bot.directory)
    shutil.copytree(backup_directory, bot.directory)
bot.start(member)
wait_until(lambda: "old 49" in bot.get_texts(group_id=group_id), "the node catches up")
new_texts = {f"new {index}" for index in range(10)}
for text in new_texts:
    member.publish(text, group_id=group_id)
wait_until(lambda: new_texts <= bot.get_texts(group_id=group_id), "the node lists the new messages")

status, body = bot.send_bytes("GET", f"{path}&after={resume}")
page = json.loads(body) if status == 200 else bot.call("GET", path)
print(f"status with the saved cursor: {status}, entries: {len(page['entries'])}")
missed_texts = new_texts - {entry["content"]["text"] for entry in page["entries"]}
report_failures("new messages that the bot never read, of 10", len(missed_texts))
