"""Steps: the admin lets only admins post. Four members, who are offline, each write a message. They return while the
admin keeps writing. A bot on another member reads the group with order=arrival and the previous `resume`, as docs/api.md
describes. With --control, posting is not restricted.

Expected: the bot gets each message that its node lists, delayed ones included (API8).
Got: its node lists the 4 messages, marked `late`, but no page ever yields most of them.
Cause: crates/shardfeed-node/src/app/feed/entries.rs, list_entries (by reading). The arrival cursor is the position at which
an entry was stored, not at which it became visible. The message stays beyond the log's visible limit until its witness
arrives (groups/late.rs, accept_late_entries), and any visible message in between moves `resume` past it.
"""

import sys
import time

from driver import Node, Proxy, create_group, report_failures, require, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
proxy = Proxy(relay)
admin, bot = Node("admin", relay), Node("bot", relay)
writers = [Node(f"writer{index}", proxy) for index in range(4)]
group_id = create_group(admin, bot, *writers)
time.sleep(2)
proxy.disable()
texts = {f"from {writer.name}" for writer in writers}
for writer in writers:
    wait_until(lambda writer=writer: not writer.is_synced(), f"{writer.name} is offline")
if not is_control:
    admin.call("PATCH", f"/v1/groups/{group_id}", {"only_admins_post": True})
    wait_until(
        lambda: bot.call("GET", f"/v1/groups/{group_id}")["only_admins_post"],
        "the restriction arrives",
    )
for writer in writers:
    writer.publish(f"from {writer.name}", group_id=group_id)

path = f"/v1/entries?group_id={group_id}&order=arrival&limit=1000"
resume, received_texts = bot.call("GET", path)["resume"], set()


def read_page() -> None:
    global resume
    page = bot.call("GET", f"{path}&after={resume}")
    resume = page["resume"]
    received_texts.update(entry["content"]["text"] for entry in page["entries"])


proxy.enabled = True
deadline = time.monotonic() + 90
while not texts <= bot.get_texts(group_id=group_id):
    require(time.monotonic() < deadline, "timeout after 90 s: the bot's node lists the 4 messages")
    admin.publish(f"notice {time.monotonic()}", group_id=group_id)
    time.sleep(0.1)
    read_page()
for _ in range(10):
    time.sleep(0.5)
    read_page()
report_failures(
    "listed messages that order=arrival never yields, of 4", len(texts - received_texts)
)
