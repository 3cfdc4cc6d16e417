"""Steps: on release 0.3.0 (fc745e9, in SHARDFEED_BINARY_0_3_0), an admin's bot reads 10 group messages, saves `resume`, and
hides their author, who sends one more. Its node is upgraded. It shows the author again and continues with `resume`.
--control runs the current release throughout.

Expected (API8, OPS11): each message is returned once, so the page has only the last one.
Got: all 10 earlier messages are returned again.
Cause: the migration did not record which entries had been visible before the author was hidden.
"""

import os
import sys

from driver import Node, create_group, get_binary, report_failures, wait_until

first_binary = (
    get_binary("shardfeed") if "--control" in sys.argv else os.environ["SHARDFEED_BINARY_0_3_0"]
)
member = Node("member", binary=first_binary)
bot = Node("bot", member, binary=first_binary)
group_id = create_group(bot, member)
path = f"/v1/entries?group_id={group_id}&order=arrival&limit=1000"
hidden_path = f"/v1/groups/{group_id}/hidden/authors/{member.user_id}"
for index in range(10):
    member.publish(f"message {index}", group_id=group_id)
wait_until(lambda: len(bot.get_texts(group_id=group_id)) == 10, "the messages arrive")
resume = bot.call("GET", path)["resume"]
member.stop()
bot.call("PUT", hidden_path, {})
bot.stop()
member.start()
expected_ids = {member.publish("while hidden", group_id=group_id)["entry_id"]}
bot.start(member)
wait_until(member.is_synced, "the bot stores the hidden message")
wait_until(bot.is_synced, "the bot stores the hidden message")
member.stop()
bot.stop()
bot.binary = get_binary("shardfeed")
bot.start()
bot.call("DELETE", hidden_path)
entry_ids = {entry["entry_id"] for entry in bot.call("GET", f"{path}&after={resume}")["entries"]}
report_failures("repeated or skipped messages, of 11", len(entry_ids ^ expected_ids))
