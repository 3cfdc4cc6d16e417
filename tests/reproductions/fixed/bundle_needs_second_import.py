"""Steps: two users have no link. The reader follows the author, gets a post by bundle, replies, and exports a bundle.
The author, who does not follow back, imports that bundle twice.
--control lets the author follow the reader first.

Expected: DEL7 and DEL6, the first import stores the reply, and "importing a bundle twice changes nothing".

Got: the first import succeeds without the reply; only the second import of the same file stores it.

Cause (by reading): the notice in the author's inbox makes the reader a contact, but only at the commit. By then
`ImportState::store_batch` in crates/shardfeed-node/src/bundle/import.rs has skipped the reader's public topic.
`ExportState::start` in crates/shardfeed-node/src/bundle/export.rs does not put inboxes first either.
"""

import json
import sys
import time

from driver import SCRATCH, Node, report_figure, require

IS_CONTROL = "--control" in sys.argv


def run_bundle_command(node: Node, subcommand: str, file_name: str) -> dict:
    result = node.run_command("bundle", subcommand, str(SCRATCH / file_name))
    require(result.returncode == 0, f"bundle {subcommand} failed: {result.stderr}")
    return json.loads(result.stdout)


author, reader = Node("author"), Node("reader")
reader.follow(author)
if IS_CONTROL:
    author.follow(reader)
post_id = author.publish("post")["entry_id"]
run_bundle_command(author, "export", "post.bundle")
run_bundle_command(reader, "import", "post.bundle")
content = {"text": "reply", "reply_to": post_id, "reply_to_author": author.user_id}
reader.call("POST", "/v1/entries", {"purpose": "posts", "content": content})
time.sleep(
    12
)  # A notice without a relay's receipt is written to the recipient's inbox within 10 s.
run_bundle_command(reader, "export", "reply.bundle")

print("first import:", run_bundle_command(author, "import", "reply.bundle"))
time.sleep(3)
has_reply = "reply" in author.get_texts()
summary = run_bundle_command(author, "import", "reply.bundle")
print("second import:", summary, "has the reply:", "reply" in author.get_texts())
figure = (has_reply, summary["stored_count"])
report_figure(
    "(reply after the first import, stored_count of the second), expected (True, 0)",
    figure,
    figure == (True, 0),
)
