"""Steps: a user with one phone reads 3 messages of a mirrored group and 2 notifications. The user then makes the relay
the default mirror. 10 s later the phone is lost, and the user recovers by phrase.
With --control the default mirror is set before the reading.

Expected: the recovery keeps the read state (DEV9).
Got: the 3 messages and the like are unread again, and the follow notification is gone.
Cause, by reading: advance_read_marks in crates/shardfeed-node/src/app/feed/read_marks.rs shares nothing while
shares_read_state is false. Only publish_snapshot, on a link by code or a confirmation, publishes earlier state; neither
a new mirror nor a device that joins by phrase does.
"""

import sys
import time

from driver import (
    Node,
    create_group,
    poll_until,
    recover_device,
    report_failures,
    set_mirror,
    wait_until,
)

relay = Node("relay", flags=["--relay"])
phone, friend = Node("phone", relay), Node("friend", relay)
phrase = phone.get_phrase()
group_id = create_group(friend, phone)
set_mirror(friend, group_id, relay)


def set_default_mirror() -> None:
    phone.call("PUT", "/v1/default-mirrors", {"mirror_ids": [relay.user_id]})
    time.sleep(5)


if "--control" in sys.argv:
    set_default_mirror()
entry_id = phone.publish("post")["entry_id"]
friend.follow(phone)
wait_until(lambda: "post" in friend.get_texts(), "the friend lists the post")
friend.call("POST", "/v1/entries", {"purpose": "likes", "content": {"target": entry_id}})
for index in range(3):
    friend.publish(f"message {index}", group_id=group_id)
wait_until(
    lambda: "message 2" in phone.get_texts() and len(phone.list_all("notifications")) == 2,
    "the phone syncs",
)
phone.call("DELETE", f"/v1/unread/{group_id}")
phone.call("POST", "/v1/notifications/read", {})
set_default_mirror()
time.sleep(5)
phone.kill()
replacement = recover_device("replacement", phrase, relay)
wait_until(lambda: "message 2" in replacement.get_texts(), "the replacement lists the messages")
wait_until(lambda: replacement.list_all("notifications"), "the replacement lists a notification")


def count_unread() -> int:
    groups = replacement.call("GET", "/v1/unread")["groups"]
    notifications = replacement.list_all("notifications")
    return sum(group["unread_count"] for group in groups) + sum(
        row["is_unread"] for row in notifications
    )


poll_until(lambda: count_unread() == 0, 60)
print(
    "notifications:",
    [(row["kind"], row["is_unread"]) for row in replacement.list_all("notifications")],
)
report_failures("read messages and notifications that are unread again", count_unread())
