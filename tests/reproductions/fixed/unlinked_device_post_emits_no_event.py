"""Steps: a device starts with a link code while its primary is unreachable. A client reads /v1/events, and another publishes a post.
With --control the device is linked first.

Expected (API7, DEV2): an `entries` event follows, because GET /v1/entries now lists the post.
Got: no `entries` event until the device is linked.
Cause: the logs of an unlinked device are withheld, so the commit reports no head change. append_entries in
crates/shardfeed-node/src/app/feed/append.rs compensates only for the visibility of group logs.
"""

import json
import sys
import threading
import time
import urllib.request

from driver import OPENER, Node, poll_until, report_failures, require, wait_until

IS_CONTROL = "--control" in sys.argv
primary = Node("primary")
code = primary.call("POST", "/v1/devices/link-codes", {})["code"]
device = Node("device", *([primary] if IS_CONTROL else []), first_flags=("--link", code))
if IS_CONTROL:
    wait_until(lambda: device.get_status()["is_linked"], "the device is linked")
time.sleep(3)
event_types = []


def read_events() -> None:
    headers = {"Authorization": f"Bearer {device.api['token']}"}
    for line in OPENER.open(
        urllib.request.Request(device.api["url"] + "/v1/events", headers=headers)
    ):
        if line.startswith(b"data:"):
            event_types.append(json.loads(line[5:])["type"])


threading.excepthook = lambda _: None
threading.Thread(target=read_events, daemon=True).start()
wait_until(lambda: "reset" in event_types, "the stream opens")
device.publish("hello")
require("hello" in device.get_texts(), "the post is not listed")
report_failures(
    "missing `entries` events, of 1", int(not poll_until(lambda: "entries" in event_types, 10))
)
