"""Steps: a client reads the first page of `/v1/timeline?reply_to=ID&order=oldest`. A new reply is published, and the
client reads the next page.
--control filters by `author` instead of `reply_to`.

Expected: ORD7, oldest-first pages hold only the entries that were present at the first page.

Got: the second page has the new reply.

Cause (by reading): `list_replies` in crates/shardfeed-node/src/app/feed/timeline.rs ignores `snapshot_position`.
"""

import sys

from driver import Node, report_failures

IS_CONTROL = "--control" in sys.argv

node = Node("node")
post_id = node.publish("post")["entry_id"]


def publish_reply(text: str) -> None:
    node.call(
        "POST", "/v1/entries", {"purpose": "posts", "content": {"text": text, "reply_to": post_id}}
    )


for _ in range(4):
    publish_reply("old")
path = "/v1/timeline?order=oldest&" + (
    f"author={node.user_id}" if IS_CONTROL else f"reply_to={post_id}"
)
cursor = node.call("GET", f"{path}&limit=2")["next"]
publish_reply("new")
entries = node.call("GET", f"{path}&after={cursor}")["entries"]
report_failures(
    "later entries on the second page", sum(entry["content"]["text"] == "new" for entry in entries)
)
