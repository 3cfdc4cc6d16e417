"""Steps: on release 0.3.0 (fc745e9, in SHARDFEED_BINARY_0_3_0), a bot reads 10 group messages, saves `resume`, and blocks their
author, who sends one more.
Its node is upgraded. It removes the block and continues with `resume`. --control runs the current release throughout.

Expected (API8, OPS11): each message is returned once, so the page has only the last one.
Got: all 10 messages, the author's whole history, are returned again. 3 of 3 runs. A regression: fc745e9 passes.
Cause: copy_user_lists in crates/shardfeed-store/src/migration.rs writes no SHOWN_LENGTH_RECORD, because set_listed finds the
author already blocked. delay_entries in query/delayed.rs then takes every entry for one that was never visible.
"""

import os
import sys

from driver import Node, create_group, get_binary, report_failures, wait_until

first_binary = (
    get_binary("shardfeed") if "--control" in sys.argv else os.environ["SHARDFEED_BINARY_0_3_0"]
)
member = Node("member", binary=first_binary)
bot = Node("bot", member, binary=first_binary)
group_id = create_group(member, bot)
path = f"/v1/entries?group_id={group_id}&order=arrival&limit=1000"
for index in range(10):
    member.publish(f"message {index}", group_id=group_id)
wait_until(lambda: len(bot.get_texts(group_id=group_id)) == 10, "the messages arrive")
resume = bot.call("GET", path)["resume"]
bot.call("PUT", f"/v1/blocks/{member.user_id}", {})
expected_ids = {member.publish("during the block", group_id=group_id)["entry_id"]}
entry_path = f"/v1/entries/{min(expected_ids)}"
wait_until(
    lambda: member.call("GET", entry_path)["stored_elsewhere"], "the bot stores the hidden message"
)
member.stop()
bot.stop()
bot.binary = get_binary("shardfeed")
bot.start()
bot.call("DELETE", f"/v1/blocks/{member.user_id}")
entry_ids = {entry["entry_id"] for entry in bot.call("GET", f"{path}&after={resume}")["entries"]}
report_failures("repeated or skipped messages, of 11", len(entry_ids ^ expected_ids))
