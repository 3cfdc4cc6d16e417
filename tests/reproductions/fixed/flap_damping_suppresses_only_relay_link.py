"""Steps: a phone's only path to its relay is a fast link that is reset every 8 s. The phone also has a LAN link to a
neighbour, which has no other link. Before each connection, the phone and a friend on the relay write a message to a
group without a mirror. --control leaves out the neighbour.

Expected (WEB2; regression of delivery): each connection exchanges both messages, or the link is not reported as synced.
Got: 3 of 8 connections carry neither message, and all links report synced. 2 of 2 runs. fc745e9 passes.
Cause (by reading): Topology::add_link in crates/shardfeed-sync/src/router/topology/mod.rs passes Tree::has_normal_edge
as has_other_path, so any other link makes FlapDamper::add_link suppress the only route in every second period of 20 s.
"""

import sys
import time

from driver import Node, Proxy, create_group, report_failures, wait_until

CONNECTION_COUNT = 8
CONNECTION_LIFETIME_S = 8

relay = Node("relay", flags=["--relay"])
proxy = Proxy(relay)
friend, phone = Node("friend", relay), Node("phone", proxy)
if "--control" not in sys.argv:
    Node("neighbour", phone)
group_id = create_group(friend, phone)
time.sleep(11)
failure_count = 0
for index in range(CONNECTION_COUNT):
    proxy.disable()
    time.sleep(1)
    friend.publish(f"question {index}", group_id=group_id)
    phone.publish(f"answer {index}", group_id=group_id)
    proxy.enabled = True
    wait_until(lambda: proxy.sockets, "the phone reconnects")
    time.sleep(CONNECTION_LIFETIME_S)
    is_received, is_sent = (
        f"question {index}" in phone.get_texts(),
        f"answer {index}" in friend.get_texts(),
    )
    is_synced = all(peer["synced"] for peer in phone.get_status()["peers"])
    print(
        f"connection {index}: received: {is_received}, sent: {is_sent}, all links synced: {is_synced}"
    )
    failure_count += not (is_received and is_sent)
report_failures(
    f"connections that did not exchange the messages, of {CONNECTION_COUNT}", failure_count
)
