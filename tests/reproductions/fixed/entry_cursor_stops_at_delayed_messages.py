"""Steps: a bot reads a group as docs/api.md describes, with the id of the last entry that it saw as `after`. Its user blocks a
member, who writes 100 messages, and unblocks the member. Another member writes one more. With --control there are 99.

Expected (API8, "delayed ones included"): repeating the request with the last id seen returns all messages.
Got: every response is empty, so the id never advances, and the bot gets no message again. Only its `next` leads on.
Cause: Store::list_entries_by_visibility in crates/shardfeed-store/src/query/delayed.rs reads `limit` stored entries, drops those
that have a later visible position, and ends the page there. App::list_arrived_entries does not continue after an empty page.
"""

import sys

from driver import Node, create_group, report_failures, wait_until

message_count = 99 if "--control" in sys.argv else 100
admin = Node("admin")
member, bot = Node("member", admin), Node("bot", admin)
group_id = create_group(admin, member, bot)
cursor = admin.publish("first", group_id=group_id)["entry_id"]
wait_until(lambda: bot.get_texts(group_id=group_id), "the first message arrives")
bot.call("PUT", f"/v1/blocks/{member.user_id}", {})
for index in range(message_count):
    member.publish(f"message {index}", group_id=group_id)
wait_until(
    lambda: any(log["length"] >= message_count for log in bot.list_all("logs", group_id=group_id)),
    "the bot stores the messages",
)
bot.call("DELETE", f"/v1/blocks/{member.user_id}")
admin.publish("last", group_id=group_id)
wait_until(lambda: len(bot.get_texts(group_id=group_id)) == message_count + 2, "all are shown")
texts = set()
for _ in range(20):
    page = bot.call("GET", f"/v1/entries?group_id={group_id}&order=arrival&after={cursor}")
    for entry in page["entries"]:
        cursor = entry["entry_id"]
        texts.add(entry["content"]["text"])
report_failures("messages that 20 requests did not return", message_count + 1 - len(texts))
