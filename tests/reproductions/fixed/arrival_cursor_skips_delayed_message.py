"""The arrival cursor never yields a message that was stored before it became visible.

Steps: an admin writes 3 messages to a mirrored group, invites a newcomer who has not been online, and goes offline. The
newcomer joins through the mirror with the invite code and writes a greeting while it waits for the key. The admin
returns. A bot on the newcomer's device reads `GET /v1/entries?group_id=G&order=arrival&after=RESUME` throughout, as
docs/api.md describes. With --control, the admin stays online.
Expected: API8. The bot gets each message that the device lists, delayed ones included.
Got: the device lists the admin's 3 messages, but the bot never gets them. The same happens to a late message that is
stored before its witness, and to a post of a suspended device that is confirmed afterwards.
Cause: by reading, an entry gets its arrival position when it is stored. `update_log_visibility` in
crates/shardfeed-node/src/app/chat/visibility.rs raises the log's `visible_limit` later, when the key or the witness
arrives, and `list_entries` in crates/shardfeed-node/src/app/feed/entries.rs has moved `resume` past it by then.
"""

import sys
import time

from driver import Node, create_group, poll_until, report_failures, set_mirror, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
admin, newcomer = Node("admin", relay), Node("newcomer")
group_id = create_group(admin)
set_mirror(admin, group_id, relay)
cursor, received_texts, texts = "", set(), {"first", "second", "third"}


def read_new_messages() -> set[str]:
    """Advances the cursor and returns all texts that it has yielded."""
    global cursor
    page = newcomer.call(
        "GET", f"/v1/entries?group_id={group_id}&order=arrival" + (cursor and f"&after={cursor}")
    )
    received_texts.update(entry["content"]["text"] for entry in page["entries"])
    cursor = page["resume"]
    return received_texts


invite = admin.call("POST", f"/v1/groups/{group_id}/members", {"user_id": newcomer.user_id})
for text in texts:
    admin.publish(text, group_id=group_id)
wait_until(
    lambda: admin.get_stored_elsewhere_texts(group_id=group_id) == texts,
    "the mirror confirms the messages",
)
if not is_control:
    admin.stop()

newcomer.add_peer(relay)
newcomer.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
wait_until(
    lambda: newcomer.call("GET", f"/v1/groups/{group_id}")["can_post"], "the newcomer can write"
)
time.sleep(5)
newcomer.publish("hello", group_id=group_id)
wait_until(lambda: "hello" in read_new_messages(), "the bot gets the greeting")
if not is_control:
    admin.start(relay)
wait_until(
    lambda: texts <= newcomer.get_texts(group_id=group_id),
    "the newcomer lists the admin's messages",
)

poll_until(lambda: texts <= read_new_messages(), 10)
print(f"listed but never yielded: {sorted(texts - received_texts)}")
report_failures("messages that the arrival cursor skipped", len(texts - received_texts))
