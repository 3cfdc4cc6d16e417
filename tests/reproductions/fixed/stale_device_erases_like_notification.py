"""Steps: a friend likes a user's post. The user's laptop goes offline and marks the notifications as read. The friend
withdraws the like and likes the post again, and then the laptop returns. With --control the laptop marks nothing.

Expected: DEV9. Both devices list the like, which exists and is counted in like_count.
Got: the phone lists no notification for it, for good, and the laptop lists one.
Cause: crates/shardfeed-node/src/app/social/notifications.rs, merge_record. Two likes of one post have one identity, and the
record that is merged last replaces entry_ids. The laptop's shared record names the deleted like, so describe_notification omits it.
"""

import sys
import time

from driver import Node, Proxy, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
proxy = Proxy(relay)
phone, friend = Node("phone", relay), Node("friend", relay)
laptop = link_device("laptop", phone, proxy)
friend.follow(phone)
post_id = phone.publish("tea")["entry_id"]
wait_until(lambda: "tea" in friend.get_texts(), "the post arrives")


def count_like_notifications(node: Node) -> int:
    return sum(item["kind"] == "like" for item in node.list_all("notifications"))


def publish_like(*readers: Node) -> str:
    like = {"purpose": "likes", "content": {"target": post_id}}
    like_id = friend.call("POST", "/v1/entries", like)["entry_id"]
    for node in readers:
        wait_until(
            lambda node=node: (
                node.send_bytes("GET", f"/v1/entries/{like_id}")[0] == 200
                and count_like_notifications(node) == 1
            ),
            f"{node.name} lists the like",
        )
    return like_id


first_id = publish_like(phone, laptop)
proxy.disable()
if "--control" not in sys.argv:
    laptop.call("POST", "/v1/notifications/read", {})
friend.call("DELETE", f"/v1/entries/{first_id}")
publish_like(phone)
proxy.enabled = True
laptop.add_peer(proxy)
wait_until(laptop.is_synced, "the laptop syncs")
time.sleep(8)
poll_until(lambda: count_like_notifications(phone) == count_like_notifications(laptop) == 1, 30)
counts = [count_like_notifications(node) for node in (phone, laptop)]
print(f"like notifications on the phone and the laptop: {counts}")
report_failures("devices that omit the like", counts.count(0))
