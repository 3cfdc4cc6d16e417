"""Steps: a reader follows an author and a second user, who replies to the author's post. The reader opens the thread, unfollows
the second user, and keeps requesting the thread. With --control the reader opens it only after the unfollow.

Expected: DEL6 and api.md, GET /threads: "The node then fetches missing replies". The thread has the reply again.
Got: it has no reply, and reply_count is 0, for as long as it is requested at least every 10 minutes. By reading,
a block and an unblock take the same path.
Cause: crates/shardfeed-node/src/app/social/threads.rs, open_thread. It adds the contacts of the stored hints only if the thread
was closed, and each request keeps it open. At the first request add_contact skipped the user, who was followed.
"""

import sys

from driver import Node, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
author, replier, reader = (Node(name, relay) for name in ("author", "replier", "reader"))
for follower, followed in ((replier, author), (reader, author), (reader, replier)):
    follower.follow(followed)
post_id = author.publish("question")["entry_id"]
wait_until(lambda: "question" in replier.get_texts(), "the post arrives")
content = {"text": "answer", "reply_to": post_id, "reply_to_author": author.user_id}
replier.call("POST", "/v1/entries", {"purpose": "posts", "content": content})
for node in (author, reader):
    wait_until(lambda node=node: "answer" in node.get_texts(), "the reply arrives")


def count_replies() -> int:
    return len(reader.call("GET", f"/v1/threads/{post_id}")["replies"])


if "--control" not in sys.argv:
    poll_until(lambda: count_replies() != 1, 3)
reader.call("DELETE", f"/v1/follows/{replier.user_id}")
has_reply = poll_until(lambda: count_replies() == 1, 65)
report_failures("replies that the thread lacks", int(not has_reply))
