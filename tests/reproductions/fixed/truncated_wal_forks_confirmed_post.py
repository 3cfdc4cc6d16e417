"""Steps: a device publishes a post, which its relay stores, and is killed. store.sqlite-wal is then truncated to its length from before
that post, truncated inside the post's commit, or emptied. The device starts offline, publishes another post and connects.
A fourth device is only killed.

Expected (B1, OPS9): each device's relay shows both posts. Only a truncated device logs a loss.
Got: the device wrote the same sequence again. The log was flagged as forked, and the relay hid both posts.
Cause: a start ignored that store.commit describes a commit beyond the end of the write-ahead log.
"""

import os
import time

from driver import Node, poll_until, report_failures, wait_until

FRAME_BYTES = 24 + 2048


def check_truncation(name, compute_length):
    relay = Node(f"relay-{name}", flags=["--relay"])
    device = Node(name, relay)
    device.publish("first")
    wait_until(lambda: "first" in relay.get_texts(), "the relay stores the first post")
    device.stop()
    device.start(relay)
    time.sleep(3)
    wal_path = device.directory / "store.sqlite-wal"
    length = wal_path.stat().st_size
    device.publish("second")
    wait_until(lambda: "second" in relay.get_texts(), "the relay stores the second post")
    device.kill()
    relay.stop()
    if compute_length:
        os.truncate(wal_path, compute_length(length))
    device.start()
    device.publish("third")
    relay.start()
    device.add_peer(relay)
    is_shown = poll_until(lambda: {"second", "third"} <= relay.get_texts(), 15)
    log_text = device.log_path.read_text()
    is_logged = "lacks confirmed commits" in log_text or "rebuilt the store" in log_text
    print(f"{name}: both posts shown: {is_shown}, loss logged: {is_logged}")
    return is_shown and is_logged == bool(compute_length)


results = [
    check_truncation("boundary", lambda length: length),
    check_truncation("inside", lambda length: length + FRAME_BYTES + 100),
    check_truncation("empty", lambda length: 0),
    check_truncation("control", None),
]
report_failures("devices with a fork or a wrong log", results.count(False))
