"""Steps: a bot reads a group with order=arrival and the id of its last entry as cursor. That entry's author rolls its
disk back and writes another message, which forks its log. A third message follows. With --control there is no rollback.

Expected: API8 and docs/api.md ("or the id of the last entry that it saw"). The cursor yields the later messages.
Got: status 404 for good, so the bot gets no further message of any member, although its own node had no fault.
Cause: crates/shardfeed-store/src/query/delayed.rs, find_visible_position. It finds deleted and hidden entries, but not
one that a fork moved to a branch. (deleted_message_breaks_arrival_cursor was the same mistake for deletions.)
"""

import json
import sys

from driver import Node, create_group, report_failures, wait_until

is_control = "--control" in sys.argv
bot = Node("bot")
author = Node("author", bot)
group_id = create_group(bot, author)
path = f"/v1/entries?group_id={group_id}&order=arrival"


def deliver_message(text: str) -> None:
    author.publish(text, group_id=group_id)
    wait_until(lambda: text in bot.get_texts(group_id=group_id), f"{text} arrives")


deliver_message("first")
author.stop()
snapshot = author.read_files()
author.start(bot)
deliver_message("second")
cursor = bot.call("GET", path)["entries"][-1]["entry_id"]
author.stop()
bot.stop()
if not is_control:
    for store_path in author.directory.glob("store.sqlite*"):
        store_path.write_bytes(snapshot.get(store_path, b""))
author.start(bot)
author.publish("other", group_id=group_id)
bot.start()
wait_until(
    lambda: bot.list_all("forks") or "other" in bot.get_texts(group_id=group_id), "the nodes sync"
)
bot.publish("third", group_id=group_id)
status, body = bot.send_bytes("GET", f"{path}&after={cursor}")
print(f"status {status}: {body[:160]}")
texts = [entry["content"]["text"] for entry in json.loads(body).get("entries", [])]
report_failures("messages that the cursor does not yield", int("third" not in texts))
