"""Steps: Alice starts a direct chat offline. Bob starts one with a mirror and goes offline. Alice connects, and her device joins Bob's
chat too. Bob, still offline and unaware of her chat, deletes his own. Alice writes to the id of her chat. Bob connects and accepts her
invitation, and both stay online. With --control Bob does not delete his chat.

Expected (B4, GRP7, GRP13): Bob shows every message that Alice wrote to the group which he has joined. Build 592f0b09 delivers it.
Got: the message is stored_elsewhere and both have waiting_for null, but Bob never gets it, while he gets the ones before and after it.
Cause: App::select_message_group in crates/shardfeed-node/src/app/chat/direct.rs (commit 8401280f) writes it to Bob's group, which he
has left. has_undelivered_write invites him to that group again only if he is the founder of the other twin.
"""

import sys
import time

from driver import Node, Proxy, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
alice_proxy, bob_proxy = Proxy(relay), Proxy(relay)
alice, bob = Node("alice", alice_proxy), Node("bob", bob_proxy)
for node, followed in ((alice, bob), (bob, alice)):
    node.publish("post")
    node.follow(followed)
time.sleep(2)
alice_proxy.disable()
request = {"user_id": bob.user_id, "mirror_ids": []}
group_id = alice.call("POST", "/v1/groups/direct", request)["group_id"]
alice.publish("before", group_id=group_id)
request = {"user_id": alice.user_id, "mirror_ids": [relay.user_id]}
twin_id = bob.call("POST", "/v1/groups/direct", request)["group_id"]
bob.publish("from Bob", group_id=twin_id)
wait_until(lambda: bob.get_stored_elsewhere_texts(group_id=twin_id), "the mirror stores it")
time.sleep(2)
bob_proxy.disable()
alice_proxy.enabled = True
wait_until(lambda: "from Bob" in alice.get_texts(group_id=group_id), "Alice joins Bob's chat")
time.sleep(2)

if "--control" not in sys.argv:
    bob.call("POST", f"/v1/groups/{twin_id}/leave-and-delete", {})
alice.publish("message", group_id=group_id)
time.sleep(2)
bob_proxy.enabled = True
wait_until(bob.is_synced, "Bob reaches the relay")
time.sleep(5)
bob.call("POST", "/v1/groups/join", {"group_id": group_id})
alice.publish("after", group_id=group_id)
wait_until(lambda: {"before", "after"} <= bob.get_texts(group_id=group_id), "Bob reads the chat")
is_shown = poll_until(lambda: "message" in bob.get_texts(group_id=group_id), 65)
print("stored_elsewhere:", "message" in alice.get_stored_elsewhere_texts(group_id=group_id))
for node in (alice, bob):
    print(node.name, "waiting_for:", node.call("GET", f"/v1/groups/{group_id}")["waiting_for"])
report_failures("messages that Bob lacks, of 1", int(not is_shown))
