"""Steps: a device publishes a post with an Idempotency-Key, and joins another user with `discard`. It then publishes
the same body with the same key as the new user. With --control the keys differ.

Expected (DUR1, DUR3, API6): a successful response means that the post is stored.
Got: the response names the erased user's entry, and the new user has no such post.
Cause, by reading: replace_identity in crates/shardfeed-node/src/app/identity/joining.rs keeps the volatile/ namespaces,
which hold the idempotency records.
"""

import json
import sys
import urllib.request

from driver import OPENER, Node, poll_until, report_failures, wait_until


def publish_with_key(idempotency_key: str) -> dict:
    headers = {"Authorization": f"Bearer {device.api['token']}", "Content-Type": "application/json"}
    body = json.dumps({"purpose": "posts", "content": {"text": "post"}}).encode()
    request = urllib.request.Request(
        device.api["url"] + "/v1/entries", body, {**headers, "Idempotency-Key": idempotency_key}
    )
    with OPENER.open(request, timeout=30) as response:
        return json.loads(response.read())


primary = Node("primary")
device = Node("device", primary)
first = publish_with_key("other" if "--control" in sys.argv else "post-1")
code = primary.call("POST", "/v1/devices/link-codes", {})["code"]
device.call("POST", "/v1/devices/join", {"code": code, "discard": True})
wait_until(
    lambda: (status := device.get_status())["is_linked"] and status["user_id"] == primary.user_id,
    "the join",
)
second = publish_with_key("post-1")
print("the response names the erased user's entry:", second["entry_id"] == first["entry_id"])
is_stored = poll_until(lambda: "post" in device.get_texts(author=primary.user_id), 5)
report_failures("confirmed posts that were not stored, of 1", int(not is_stored))
