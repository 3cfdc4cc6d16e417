"""Steps: a bot accepts an invitation over a link of 500 kbit/s with a round trip of 600 ms. It publishes a batch with a
public post and a message for that group. The batch gets 409 `join_pending`, so the bot retries it every 200 ms.
--control puts the group message first, so that the batch is refused before anything is written.

Expected: B4 and B8, the join completes in seconds and the batch then succeeds. A refused batch has no effect (DUR2).

Got: the state stays `joining` for as long as the bot retries.

Cause (by reading): `Engine::call` in crates/shardfeed-node/src/engine/mod.rs closes every service circuit and reloads
the application state whenever a failed call has written a row. `publish_entries` in
crates/shardfeed-node/src/app/feed/publish.rs writes the first audience before it checks the second.
"""

import json
import sys
import time

from driver import Node, ShapedProxy, report_figure, wait_until

IS_CONTROL = "--control" in sys.argv
TIMEOUT_S = 70

admin = Node("admin")
bot = Node("bot", ShapedProxy(admin, 500, 0.6))
group_id = admin.call("POST", "/v1/groups", {"name": "tea growers"})["group_id"]
invite_code = admin.call("POST", f"/v1/groups/{group_id}/members", {"user_id": bot.user_id})[
    "invite_code"
]
wait_until(bot.is_synced, "the bot connects")
bot.call("POST", "/v1/groups/join", {"invite_code": invite_code})

entries = [
    {"purpose": "posts", "content": {"text": "forecast"}},
    {"group_id": group_id, "content": {"text": "forecast"}},
]
body = json.dumps({"entries": entries[::-1] if IS_CONTROL else entries}).encode()
start = time.monotonic()
while (
    status := bot.send_bytes("POST", "/v1/entries/batch", body)[0]
) == 409 and time.monotonic() - start < TIMEOUT_S:
    time.sleep(0.2)
duration_s, state = time.monotonic() - start, bot.get_group_state(group_id)
delay_s = wait_until(
    lambda: bot.get_group_state(group_id) == "member", "the bot joins without retries"
)
print(f"member {delay_s:.1f} s after the last retry")
report_figure(
    f"(status, group state) after {duration_s:.0f} s of retries", (status, state), status == 200
)
