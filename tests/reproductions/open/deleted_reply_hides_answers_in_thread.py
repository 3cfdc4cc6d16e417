"""Steps: a post gets a reply, and another user answers that reply 3 times. The author of the reply deletes it.
--control leaves out the deletion.

Expected: DUR3, the thread of the post still has the 3 answers, which nobody deleted.

Got: the thread is empty on both devices, and `is_truncated` is false. The home timeline omits replies, so the answers
remain only in their author's own timeline, /v1/entries and search.

Cause (by reading): `get_thread` in crates/shardfeed-node/src/app/social/threads.rs descends only through replies that
are shown. The deletion erases the only record of the parent, `reply_to`, and the answers do not name the first post.
"""

import sys

from driver import Node, report_failures, wait_until

IS_CONTROL = "--control" in sys.argv

first = Node("first")
second = Node("second", first)
first.follow(second)
second.follow(first)


def publish_reply(node: Node, text: str, parent_id: str, parent_author: Node) -> str:
    content = {"text": text, "reply_to": parent_id, "reply_to_author": parent_author.user_id}
    entry_id = node.call("POST", "/v1/entries", {"purpose": "posts", "content": content})[
        "entry_id"
    ]
    wait_until(lambda: text in parent_author.get_texts(), f"{text} arrives")
    return entry_id


post_id = first.publish("post")["entry_id"]
wait_until(lambda: "post" in second.get_texts(), "the post arrives")
question_id = publish_reply(second, "question", post_id, first)
answers = {f"answer {index}" for index in range(3)}
for answer in answers:
    publish_reply(first, answer, question_id, second)
if not IS_CONTROL:
    second.call("DELETE", f"/v1/entries/{question_id}")
    wait_until(lambda: "question" not in first.get_texts(), "the deletion arrives")

missing_count = 0
for node in (first, second):
    texts = {
        reply["content"].get("text")
        for reply in node.call("GET", f"/v1/threads/{post_id}")["replies"]
    }
    print(f"{node.name}: {len(texts & answers)} of 3 answers")
    missing_count += len(answers - texts)
report_failures("answers missing from the thread on the two devices", missing_count)
