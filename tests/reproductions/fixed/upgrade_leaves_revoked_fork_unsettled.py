"""Steps: on release 0.3.0 (fc745e9, in SHARDFEED_BINARY_0_3_0), a phone publishes two posts and is revoked. Before the
revocation spreads, the phone is rolled back and forks its log at the second post. All nodes are upgraded, and a new
follower arrives. With --control every node runs the new release from the start.

Expected: every node shows the chain that the cut-off names (P2 in docs/guarantees.md, DEV5, OPS11).
"""

import os
import sys
import time

from driver import Node, get_binary, link_device, poll_until, report_failures, wait_until

binary = (
    get_binary("shardfeed") if "--control" in sys.argv else os.environ["SHARDFEED_BINARY_0_3_0"]
)
relay = Node("relay", flags=["--relay"], binary=binary)
laptop, follower = (Node(name, relay, binary=binary) for name in ("laptop", "follower"))
phone = link_device("phone", laptop, relay, binary=binary)
phone_id = phone.get_device_id()
follower.follow(laptop)
phone.publish("post 1")
wait_until(lambda: "post 1" in follower.get_texts(), "post 1 arrives")
phone.stop()
snapshot = phone.read_files()
phone.start(relay)
phone.publish("post 2")
wait_until(lambda: "post 2" in follower.get_texts() & laptop.get_texts(), "post 2 arrives")
phone.stop()
for path in phone.directory.glob("store.sqlite*"):
    path.write_bytes(snapshot.get(path, b""))
laptop.stop()
laptop.start()
laptop.call("DELETE", f"/v1/devices/{phone_id}")
phone.start()
phone.publish("other branch")
phone.add_peer(relay)
wait_until(lambda: follower.list_all("forks"), "the follower flags the fork")
phone.kill()
laptop.add_peer(relay)
wait_until(lambda: laptop.list_all("forks"), "the laptop flags the fork")
time.sleep(5)
for node in (relay, laptop, follower):
    node.stop()
    node.binary = get_binary("shardfeed")
relay.start()
for node in (laptop, follower):
    node.start(relay)
newcomer = Node("newcomer", relay)
newcomer.follow(laptop)


def list_incomplete_nodes() -> list[str]:
    return [node.name for node in (laptop, follower, newcomer) if "post 2" not in node.get_texts()]


poll_until(lambda: not list_incomplete_nodes(), 60)
print("nodes without post 2:", list_incomplete_nodes())
report_failures("nodes that hide a post within the cut-off, of 3", len(list_incomplete_nodes()))
