"""Steps: a client posts with an Idempotency-Key, and marks a group as read. One byte of an unrelated entry is corrupted,
so the next start rebuilds the store. The client repeats its request. With --control the node only restarts.

Expected (API6, OPS9): the retry returns the first result, and the group stays read.
Got: the post is published twice, and the group's messages are unread again.
Cause: Store::visit_values in crates/shardfeed-store/src/recovery/key_copy.rs drops every namespace that starts with
"volatile/". That of crates/shardfeed-node/src/app/feed/idempotency.rs is one, as are the read marks (by reading).
"""

import json
import sys
import urllib.request

from driver import OPENER, Node, create_group, report_figure, wait_until

device = Node("device")
member = Node("member", device)
group_id = create_group(device, member)
member.publish("hello", group_id=group_id)
wait_until(lambda: "hello" in device.get_texts(group_id=group_id), "the message arrives")
device.call("DELETE", f"/v1/unread/{group_id}")
device.publish("corrupted", purpose="other")


def publish_once() -> None:
    headers = {"Authorization": f"Bearer {device.api['token']}", "Idempotency-Key": "request 1"}
    body = json.dumps({"purpose": "posts", "content": {"text": "once"}}).encode()
    OPENER.open(
        urllib.request.Request(device.api["url"] + "/v1/entries", body, headers=headers)
    ).close()


publish_once()
device.stop()
if "--control" not in sys.argv:
    store_path = device.directory / "store.sqlite"
    with open(store_path, "r+b") as store_file:
        store_file.seek(store_path.read_bytes().index(b'"corrupted"') + 1)
        store_file.write(b"C")
device.start()
publish_once()
print("groups with unread messages:", len(device.call("GET", "/v1/unread")["groups"]))
post_count = len(device.list_all("entries", purpose="posts"))
report_figure("copies of the post", post_count, post_count == 1)
