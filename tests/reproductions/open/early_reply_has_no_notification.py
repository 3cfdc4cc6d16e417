"""Steps: while the laptop is offline, the phone posts and a followed friend replies. The laptop first meets a neighbour
who holds only the friend's logs, and its user opens the notifications. It then reaches the relay and the phone.
With --control the laptop reaches the relay first.

Expected: both devices list the reply as a notification within 60 s (DEV9, DEL6).
Got: the laptop holds the post and the reply, but lists no notification for it.
Cause, by reading: review_reaction in crates/shardfeed-node/src/app/social/mod.rs checks a reply once, when it is
indexed. Nothing repeats that when the user's own post arrives later, and unread notifications are not shared.
"""

import sys

from driver import Node, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
phone, friend, neighbour = (Node(name, relay) for name in ("phone", "friend", "neighbour"))
for follower, author in ((phone, friend), (friend, phone), (neighbour, friend)):
    follower.follow(author)
laptop = link_device("laptop", phone, relay)
wait_until(lambda: laptop.list_all("follows"), "the laptop gets the follow")
laptop.stop()
entry_id = phone.publish("post")["entry_id"]
wait_until(lambda: "post" in friend.get_texts(), "the friend lists the post")
content = {"text": "reply", "reply_to": entry_id, "reply_to_author": phone.user_id}
friend.call("POST", "/v1/entries", {"purpose": "posts", "content": content})


def has_notification(node: Node) -> bool:
    return any(row["kind"] == "reply" for row in node.list_all("notifications"))


wait_until(
    lambda: has_notification(phone) and "reply" in neighbour.get_texts(), "the reply spreads"
)
neighbour.stop()
neighbour.start()
laptop.start(relay if "--control" in sys.argv else neighbour)
first_texts = {"post", "reply"} if "--control" in sys.argv else {"reply"}
wait_until(lambda: first_texts <= laptop.get_texts(), "the laptop completes its first sync")
laptop.list_all("notifications")
laptop.add_peer(relay)
wait_until(lambda: "post" in laptop.get_texts(), "the laptop lists the post")
is_notified = poll_until(lambda: has_notification(laptop), 60)
report_failures("notifications missing on the laptop after 60 s, of 1", int(not is_notified))
