"""Steps: Bob follows Ann, who does not follow back, and replies to her post. Ann then joins a group in which Bob has written
8,000 messages of 200 characters. Bob replies twice more on the same day, and likes the post. With --control the group has 100.

Expected: DEL6. Each reply and like reaches Ann within 60 s. Bob's public logs have about 1 kB, far below every contact limit.
Got: the third reply and the like never arrive, while Ann's device is synced. Only a hint of a later day would fetch them.
Cause: crates/shardfeed-node/src/app/social/contacts.rs, charge_growth. It measures get_author_usage, which includes the author's
group logs, so they use up the allowance of 2 MiB. They also count toward the 3 and 16 MiB an hour and the 128 MiB of stored
contacts. hints.rs, send_hint_messages, measures only the public topic, so Bob's further hints equal the first and have no effect.
"""

import sys

from driver import Node, create_group, make_text, poll_until, report_failures, wait_until

MESSAGE_COUNT = 100 if "--control" in sys.argv else 8000

relay = Node("relay", flags=["--relay"])
ann, bob = Node("ann", relay), Node("bob", relay)
bob.follow(ann)
post_id = ann.publish("question")["entry_id"]
wait_until(lambda: "question" in bob.get_texts(), "Bob has the post")


def publish_reply(text: str) -> None:
    content = {"text": text, "reply_to": post_id, "reply_to_author": ann.user_id}
    bob.call("POST", "/v1/entries", {"purpose": "posts", "content": content})


def count_reactions() -> int:
    return sum(item["kind"] != "follow" for item in ann.list_all("notifications"))


publish_reply("first")
wait_until(lambda: count_reactions() == 1, "the first reply arrives")
group_id = create_group(bob)
for _ in range(MESSAGE_COUNT // 100):
    entries = [{"group_id": group_id, "content": {"text": make_text()}} for _ in range(100)]
    bob.call("POST", "/v1/entries/batch", {"entries": entries})
invite = bob.call("POST", f"/v1/groups/{group_id}/members", {"user_id": ann.user_id})
ann.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
wait_until(
    lambda: len(ann.list_all("entries", group_id=group_id)) == MESSAGE_COUNT, "Ann has the history"
)
publish_reply("second")
wait_until(lambda: count_reactions() == 2, "the second reply arrives")
publish_reply("third")
bob.call("POST", "/v1/entries", {"purpose": "likes", "content": {"target": post_id}})
poll_until(lambda: count_reactions() == 4, 65)
print(f"Ann's device is synced: {ann.is_synced()}")
report_failures("replies and likes that did not arrive", 4 - count_reactions())
