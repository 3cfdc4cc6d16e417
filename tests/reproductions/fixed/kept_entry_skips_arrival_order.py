"""Steps: a laptop publishes a post offline and is revoked. The post then reaches a follower, which stores it without
showing it. The primary publishes another post, and a client on the follower reads order=arrival up to it. The user
keeps the late post. The client continues from its resume value. With --control the laptop is not revoked.

Expected: the client reads each post once, the delayed one included (API8, DEV5).
Got: the follower lists the kept post, but order=arrival&after=X never yields it.
Cause, by reading: apply_cutoff in crates/shardfeed-store/src/replica/cutoffs.rs raises the visible limit, and the
entries keep the arrival positions at which they were stored.
"""

import sys
import time

from driver import Node, link_device, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
phone, follower = Node("phone", relay), Node("follower", relay)
follower.follow(phone)
laptop = link_device("laptop", phone, relay)
laptop.publish("first")
wait_until(lambda: "first" in follower.get_texts() & phone.get_texts(), "the first post arrives")
laptop.stop()
laptop.start()
entry_id = laptop.publish("delayed")["entry_id"]
if not is_control:
    phone.call("DELETE", f"/v1/devices/{laptop.get_device_id()}")
time.sleep(3)
laptop.add_peer(relay)
time.sleep(5)
phone.publish("last")
read_texts, resume = [], None


def read_new_texts() -> list[str]:
    global resume
    page = follower.call(
        "GET", "/v1/entries?order=arrival" + (f"&after={resume}" if resume else "")
    )
    resume = page["resume"]
    read_texts.extend(entry["content"]["text"] for entry in page["entries"])
    return read_texts


wait_until(lambda: "last" in read_new_texts(), "the client reads the last post")
if not is_control:
    phone.call("POST", "/v1/late-entries/keep", {"entry_ids": [entry_id]})
wait_until(lambda: "delayed" in follower.get_texts(), "the follower lists the delayed post")
poll_until(lambda: "delayed" in read_new_texts(), 10)
print("read in arrival order:", read_texts)
report_failures(
    "listed posts that the client never read, of 3", len(follower.get_texts() - set(read_texts))
)
