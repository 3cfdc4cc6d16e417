"""Steps: a bot polls a group with order=arrival and the id of the last entry that it saw, and follows `next` to the last page.
Its node is restored from a backup that predates 250 messages, and fetches them again. The bot polls 6 more times, and nobody
writes. With --control the node is only restarted.

Expected (API8; api.md, "It stops doing so once a client has evidently read it in the new order"): the first poll may repeat
messages, and the later ones return none.
Got: every poll returns the same messages again, without end. d3eb3b1 repeats them once.
Cause: App::list_arrived_entries in crates/shardfeed-node/src/app/feed/arrivals.rs (c6b77ae) records no page boundary for a page
after `next`, which is a `resume` value. The last entry of such a page therefore never stops rewinding.
"""

import sys

from driver import SCRATCH, Node, create_group, report_failures, wait_until

MESSAGE_COUNT = 250

admin = Node("admin")
bot = Node("bot", admin)
group_id = create_group(admin, bot)
bot.call("POST", "/v1/backups", {"output_directory": str(SCRATCH / "backup")})
messages = [
    {"group_id": group_id, "content": {"text": f"message {index}"}}
    for index in range(MESSAGE_COUNT)
]
admin.call("POST", "/v1/entries/batch", {"entries": messages})


def wait_for_messages() -> None:
    wait_until(
        lambda: len(bot.get_texts(group_id=group_id)) == MESSAGE_COUNT, "all messages arrive"
    )


def list_new_entries(cursor: str | None = None) -> list[dict]:
    """Returns all pages after the entry id cursor."""
    query, entries = f"/v1/entries?group_id={group_id}&order=arrival", []
    while True:
        page = bot.call("GET", f"{query}&after={cursor}" if cursor else query)
        entries += page["entries"]
        if (cursor := page["next"]) is None:
            return entries


wait_for_messages()
cursor = list_new_entries()[-1]["entry_id"]
bot.stop()
if "--control" not in sys.argv:
    bot.directory = SCRATCH / "backup"
bot.start(admin)
wait_for_messages()
entry_counts = []
for _ in range(6):
    entries = list_new_entries(cursor)
    entry_counts.append(len(entries))
    cursor = entries[-1]["entry_id"] if entries else cursor
print(f"messages per poll: {entry_counts}")
report_failures("messages that the last 3 polls repeated", sum(entry_counts[3:]))
