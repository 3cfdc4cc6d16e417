"""Steps: a user links 1,000 devices by public key, and a new follower's traffic is measured. The primary is lost. The
user recovers while only a follower is reachable, which starts a new chain, and then reaches the relay. Another new
follower's traffic is measured. With --control the recovery happens at the relay.

Expected: a follower still fetches a few certificates, less than 50 kB (B9).
Got: every follower fetches and stores one certificate per root entry, about 100 times the earlier traffic.
Cause, by reading: switch_chain and insert_competing_entry in crates/shardfeed-store/src/replica/root_chain.rs track
every device of the losing chain. needs_status_marker in devices.rs gives each a head that all subscribers replicate,
and nothing removes those heads after the primary has settled them.
"""

import os
import sys
import time
import urllib.error

from driver import Node, Proxy, recover_device, report_figure, wait_until

DEVICE_COUNT = 1000

relay = Node("relay", flags=["--relay"])
phone, neighbour = Node("phone", relay), Node("neighbour", relay)
phrase = phone.get_phrase()
neighbour.follow(phone)
linked_count = 0
while linked_count < DEVICE_COUNT:
    keys = {"signing_key": os.urandom(32).hex(), "encryption_key": os.urandom(31).hex() + "01"}
    try:
        phone.call("POST", "/v1/devices", keys)
        linked_count += 1
    except urllib.error.HTTPError as error:
        # About half of all 32-byte strings are not Ed25519 public keys.
        if error.code != 400:
            raise
phone.publish("post")
wait_until(lambda: "post" in neighbour.get_texts() and phone.is_synced(), "the post arrives")


def measure_follow_bytes(name: str) -> int:
    proxy = Proxy(relay)
    follower = Node(name, proxy)
    wait_until(follower.is_synced, f"{name} syncs")
    proxy.take_byte_count()
    follower.follow(phone)
    wait_until(lambda: "post" in follower.get_texts(), f"{name} lists the post")
    time.sleep(5)
    follower.kill()
    return proxy.take_byte_count()


print("bytes for a new follower before the recovery:", measure_follow_bytes("first_follower"))
phone.kill()
neighbour.stop()
neighbour.start()
replacement = recover_device("replacement", phrase, relay if "--control" in sys.argv else neighbour)
replacement.add_peer(relay)
wait_until(
    lambda: len(replacement.list_all("devices")) == DEVICE_COUNT + 2,
    "the replacement lists all devices",
)
time.sleep(5)
byte_count = measure_follow_bytes("second_follower")
report_figure("bytes for a new follower after the recovery", byte_count, byte_count < 50_000)
