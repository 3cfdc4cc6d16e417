"""Steps: a bot reads a group with order=arrival and the id of its last entry as cursor. Its user leaves, two members
each write a message, and the user is invited and joins again. The bot continues with its cursor. This is done for
two groups, whose last message before the departure has one author or the other. With --control the user is only offline.

Expected: API8. The bot gets both new messages of each group.
Got: it never gets some of them, although the node shows them. No restore or rebuild is involved.
Cause: crates/shardfeed-node/src/app/feed/arrival_resets.rs, resolve_entry_cursor. Leaving purges the logs, and the join
stores them again log by log, so the cursor's entry gets a new position after new messages of another log. Only a restore
or a rebuild records an ArrivalReset. An unfollow, block or eviction of public logs reassigns positions in the same way.
"""

import sys
import time

from driver import Node, create_group, report_failures, wait_until

is_control = "--control" in sys.argv
admin = Node("admin")
member, bot = Node("member", admin), Node("bot", admin)
skipped_count = 0
for first, last in ((admin, member), (member, admin)):
    group_id = create_group(admin, member, bot)
    path = f"/v1/entries?group_id={group_id}&order=arrival"

    def list_texts(node=bot, group_id=group_id) -> set[str]:
        return node.get_texts(group_id=group_id)

    for author in (first, last):
        author.publish(f"old {author.name}", group_id=group_id)
        wait_until(lambda author=author: f"old {author.name}" in list_texts(), "a message arrives")
    cursor = bot.call("GET", path)["entries"][-1]["entry_id"]

    if not is_control:
        bot.call("POST", f"/v1/groups/{group_id}/leave")
        wait_until(
            lambda group_id=group_id: (
                bot.call("GET", f"/v1/groups/{group_id}")["waiting_for"] is None
            ),
            "the handover ends",
        )
        time.sleep(2)
    bot.stop()
    new_texts = {"new admin", "new member"}
    for author in (last, first):
        author.publish(f"new {author.name}", group_id=group_id)
        time.sleep(1)
    wait_until(lambda texts=new_texts: texts <= list_texts(admin), "the admin has both messages")
    bot.start(admin)
    if not is_control:
        invitation = admin.call("POST", f"/v1/groups/{group_id}/members", {"user_id": bot.user_id})
        bot.call("POST", "/v1/groups/join", {"invite_code": invitation["invite_code"]})
    wait_until(lambda: len(list_texts()) == 4, "the bot's node shows all messages")
    page = bot.call("GET", f"{path}&after={cursor}")
    texts = {entry["content"]["text"] for entry in page["entries"]}
    print(f"after the cursor: {sorted(texts)}; skipped: {sorted(new_texts - texts)}")
    skipped_count += len(new_texts - texts)
report_failures("skipped messages", skipped_count)
