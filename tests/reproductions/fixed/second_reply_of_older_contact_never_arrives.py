"""Steps: Bob follows Ann, who does not follow back, replies to her post and likes it. Ann then gains 256 newer contacts; the script
looks users up, and opening threads with that many repliers has the same effect. On the same day Bob replies again in that thread and
likes another post. With --control Ann gains 255.

Expected: DEL6. "A hint makes its author a contact" and the newest 256 are subscribed, so both arrive within 60 s.
Got: neither arrives, and Ann gets no notification. Only a hint of a later day, or for another thread, would fetch them.
Cause: crates/shardfeed-node/src/app/social/inbox_message.rs, Hint::new. The hints of one day are equal and the inbox ignores the second,
but contacts.rs, apply_limits, has meanwhile unsubscribed Bob. is_unique in hints.rs covers only the allowance.
"""

import os
import sys
import time

from driver import Node, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
ann, bob = Node("ann", relay), Node("bob", relay)
bob.follow(ann)
post_ids = [ann.publish(text)["entry_id"] for text in ("question", "news")]
wait_until(lambda: len(bob.get_texts()) == 2, "Bob has the posts")


def publish_reactions(text: str, liked_id: str) -> None:
    content = {"text": text, "reply_to": post_ids[0], "reply_to_author": ann.user_id}
    bob.call("POST", "/v1/entries", {"purpose": "posts", "content": content})
    bob.call("POST", "/v1/entries", {"purpose": "likes", "content": {"target": liked_id}})


def count_reactions() -> int:
    return sum(item["kind"] != "follow" for item in ann.list_all("notifications"))


publish_reactions("first", post_ids[0])
wait_until(lambda: count_reactions() == 2, "the first reply and like arrive")
time.sleep(2)
for _ in range(255 if "--control" in sys.argv else 256):
    ann.call("POST", f"/v1/profiles/{os.urandom(32).hex()}/fetch", {})
publish_reactions("second", post_ids[1])
poll_until(lambda: count_reactions() == 4, 65)
report_failures("replies and likes that did not arrive", 4 - count_reactions())
