"""Steps: Bob has a phone and a tablet. Alice starts a direct chat with him, and he uses it on the tablet. His phone, which has no
relay at that time, starts a chat with a mirror too, meets Alice on a LAN and is then switched off. Alice writes to the id of the chat
that she started, while she and the tablet are connected to the relay. With --control the phone's chat has no mirror.

Expected (B4, GRP13): the tablet, a connected member of the group that Alice named, shows the message. Build 592f0b09 delivers it at once.
Got: the message is stored_elsewhere, and both devices have waiting_for null. The tablet gets neither it nor any later message,
whichever id Alice uses, until the phone reaches a relay or the tablet.
Cause: App::select_message_group in crates/shardfeed-node/src/app/chat/direct.rs (commit 8401280f) moves the message to the twin
if any device of the partner has joined that one. It does not check that the partner's devices with a log in the named group
have one in the twin.
"""

import sys
import time

from driver import Node, Proxy, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
alice_proxy, phone_proxy = Proxy(relay), Proxy(relay)
alice, phone = Node("alice", alice_proxy), Node("phone", phone_proxy)
tablet = link_device("tablet", phone, relay)
time.sleep(2)
phone_proxy.disable()
request = {"user_id": phone.user_id, "mirror_ids": []}
group_id = alice.call("POST", "/v1/groups/direct", request)["group_id"]
wait_until(lambda: tablet.get_group_state(group_id) == "invited", "the invitation arrives")
tablet.call("POST", "/v1/groups/join", {"group_id": group_id})
alice.publish("first", group_id=group_id)
wait_until(lambda: "first" in tablet.get_texts(group_id=group_id), "the tablet reads the chat")

alice_proxy.disable()
request = {
    "user_id": alice.user_id,
    "mirror_ids": [] if "--control" in sys.argv else [relay.user_id],
}
twin_id = phone.call("POST", "/v1/groups/direct", request)["group_id"]
phone.publish("from the phone", group_id=twin_id)
phone.add_peer(alice)
wait_until(lambda: "from the phone" in alice.get_texts(group_id=group_id), "the chats are merged")
time.sleep(3)
phone.stop()
alice_proxy.enabled = True
wait_until(alice.is_synced, "Alice reaches the relay")
time.sleep(5)

alice.publish("second", group_id=group_id)
is_shown = poll_until(lambda: "second" in tablet.get_texts(group_id=group_id), 65)
print("stored_elsewhere:", "second" in alice.get_stored_elsewhere_texts(group_id=group_id))
for node in (alice, tablet):
    print(node.name, "waiting_for:", node.call("GET", f"/v1/groups/{group_id}")["waiting_for"])
report_failures("messages that the connected tablet lacks, of 1", int(not is_shown))
