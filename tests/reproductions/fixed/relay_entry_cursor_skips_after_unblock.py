"""Steps: a bot on a relay reads public posts with the id of its last entry as cursor. The operator blocks that entry's author,
another user posts, and the operator unblocks the author. The bot continues. With --control the bot's node is a device.

Expected (API8; api.md, the id of "an entry whose log was removed and fetched again" goes back): the bot gets the new post.
Got: it is skipped. An eviction under a budget removes logs in the same way. 5727263 fails too.
Cause: Store::record_removed_entries in crates/shardfeed-store/src/query/removed.rs records nothing on a relay.
"""

import sys

from driver import Node, report_failures, wait_until

bot = Node("bot", flags=[] if "--control" in sys.argv else ["--relay"])
blocked, other = Node("blocked", bot), Node("other", bot)
bot.follow(blocked)
bot.follow(other)
cursor = blocked.publish("old")["entry_id"]
wait_until(lambda: "old" in bot.get_texts(), "the old post arrives")
bot.call("PUT", f"/v1/blocks/{blocked.user_id}", {})
other.publish("new")
wait_until(lambda: "new" in bot.get_texts(), "the new post arrives")
bot.call("DELETE", f"/v1/blocks/{blocked.user_id}")
bot.follow(blocked)
wait_until(lambda: "old" in bot.get_texts(), "the old post returns")
entries = bot.call("GET", f"/v1/entries?purpose=posts&order=arrival&after={cursor}")["entries"]
report_failures("skipped posts", int(all(entry["content"]["text"] != "new" for entry in entries)))
