"""Steps: a friend likes a post on the phone and, before the two have synced, on the offline tablet. After both likes have
reached the author, the friend deletes the tablet's like. With --control the friend deletes the phone's like instead.

Expected: DEL6, DEV9. The remaining like is counted in like_count, so the author lists its notification.
Got: like_count is 1 and the author lists no notification for it, for good. If the author has two devices that got the likes
in different orders, one lists it and the other does not (seen in 3 of 4 load runs).
Cause: crates/shardfeed-node/src/app/social/notifications.rs. merge_record keeps only the id of the like that was indexed last,
and describe_notification omits the record once that entry is deleted, without looking for another like by the same user.
"""

import sys

from driver import Node, Proxy, link_device, poll_until, report_figure, wait_until

relay = Node("relay", flags=["--relay"])
proxy = Proxy(relay)
author, phone = Node("author", relay), Node("phone", relay)
tablet = link_device("tablet", phone, proxy)
phone.follow(author)
post_id = author.publish("tea")["entry_id"]
wait_until(lambda: "tea" in tablet.get_texts() & phone.get_texts(), "the post arrives")


def count_like_notifications() -> int:
    return sum(item["kind"] == "like" for item in author.list_all("notifications"))


def count_like_entries() -> int:
    return len(author.list_all("entries", author=phone.user_id, purpose="likes"))


proxy.disable()
# Deleting a like also deletes those with equal content, so the two differ.
like_ids = {}
for node, client in ((phone, "phone"), (tablet, "tablet")):
    like = {"purpose": "likes", "content": {"target": post_id, "client": client}}
    like_ids[node] = node.call("POST", "/v1/entries", like)["entry_id"]
wait_until(lambda: count_like_notifications() == 1, "the first like is listed")
proxy.enabled = True
wait_until(lambda: count_like_entries() == 2, "the second like arrives")
wait_until(lambda: count_like_notifications() == 1, "the likes are listed as one")
deleter = phone if "--control" in sys.argv else tablet
deleter.call("DELETE", f"/v1/entries/{like_ids[deleter]}")
wait_until(lambda: count_like_entries() == 1, "the deletion arrives")
poll_until(lambda: count_like_notifications() == 1, 15)
counts = author.call("GET", f"/v1/entries/{post_id}")["like_count"], count_like_notifications()
report_figure("like_count and like notifications", counts, counts == (1, 1))
