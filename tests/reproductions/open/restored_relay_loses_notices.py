"""Steps: an author posts and goes offline, and the relay is backed up. A reader, whom the author does not follow,
follows the author, replies to the post and likes it. The relay is then restored from the backup. The reader stays
online and refills it. The author returns.

Expected (DEL6, OPS6): within 60 s the author has the reply, the like and the follow, and nobody has to act.
Got: none ever arrives, also after GET /v1/threads, although the relay holds the reply and the like again and the author
reports synced. With --control the relay is only restarted.

Cause (by reading): Outbox::accept_receipts in crates/shardfeed-node/src/app/social/outbox.rs deletes a notice at the
first relay's receipt, and the sender never stores it in its own copy of the inbox. App::reset_receipts_after_restore in
app/feed/receipts.rs sees the relay's new store id, but renews only posts and files. The notice has no other copy.
"""

import shutil
import sys
import time

from driver import SCRATCH, Node, poll_until, report_failures, require, wait_until

KINDS = {"reply", "like", "follow"}

relay = Node("relay", flags=["--relay"])
author, reader = Node("author", relay), Node("reader", relay)
entry_id = author.publish("post")["entry_id"]
wait_until(lambda: author.count_stored_elsewhere() == 1, "the relay confirms the post")
author.stop()
backup_path = str(SCRATCH / "backup")
result = relay.run_command("backup", backup_path)
require(result.returncode == 0, f"backup failed: {result.stderr}")

reader.follow(author)
wait_until(lambda: "post" in reader.get_texts(), "the post arrives")
reply = {"text": "reply", "reply_to": entry_id, "reply_to_author": author.user_id}
reader.call("POST", "/v1/entries", {"purpose": "posts", "content": reply})
reader.call("POST", "/v1/entries", {"purpose": "likes", "content": {"target": entry_id}})
wait_until(lambda: "reply" in relay.get_texts(), "the relay stores the reply")
time.sleep(3)

relay.stop()
if "--control" not in sys.argv:
    shutil.rmtree(relay.directory)
    shutil.copytree(backup_path, relay.directory)
relay.start()
wait_until(lambda: "reply" in relay.get_texts(), "the relay holds the reply")
author.start(relay)


def list_missing_kinds() -> set[str]:
    return KINDS - {notification["kind"] for notification in author.list_all("notifications")}


author.call("GET", f"/v1/threads/{entry_id}")
poll_until(lambda: not list_missing_kinds(), 70)
print(
    "replies in the thread:",
    len(author.call("GET", f"/v1/threads/{entry_id}")["replies"]),
    "synced:",
    author.is_synced(),
)
report_failures(f"notifications missing after 70 s, of {len(KINDS)}", len(list_missing_kinds()))
