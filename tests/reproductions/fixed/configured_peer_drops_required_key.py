"""Steps: a phone runs with `--peer HOST:PORT`. Its user adds the same relay as KEY@HOST:PORT through POST /v1/peers, as
scanning the relay's QR code does. The phone restarts with its usual options. A relay with another key then answers at
HOST:PORT.

Expected (SEC6, SEC5): the phone refuses the other key, and that relay learns nothing.
Got: the phone uses it as its relay, and sends it the logs of all 3 followed users. With --control the phone restarts
without `--peer`, and refuses the key.

Cause (by reading): Engine::add_peer in crates/shardfeed-node/src/engine/peers.rs sets is_key_required from the address
of the current call alone. The configured address has no key, so each start overwrites the saved record with
is_key_required = false.
"""

import sys
import time

from driver import Node, Proxy, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
relay_address = Proxy(relay)
phone = Node("phone", relay_address)
authors = [Node(f"author{index}", relay) for index in range(3)]
for author in authors:
    author.publish("post")
    phone.follow(author)
wait_until(lambda: len(phone.list_all("entries")) == len(authors), "the posts arrive")
relay_key = phone.get_status()["peers"][0]["key"]
phone.call("POST", "/v1/peers", {"address": f"{relay_key}@{relay_address.address}"})
phone.stop()
phone.start(*([] if "--control" in sys.argv else [relay_address]))
wait_until(phone.is_synced, "the phone reconnects")

impostor = Node("impostor", flags=["--relay"])
relay_address.target = impostor
relay.kill()
time.sleep(15)
print("connected:", [peer["connected"] for peer in phone.get_status()["peers"]])
learned_ids = {log["author"] for log in impostor.list_all("logs")}
report_failures(
    "followed users that the other relay lists, of 3",
    sum(author.user_id in learned_ids for author in authors),
)
