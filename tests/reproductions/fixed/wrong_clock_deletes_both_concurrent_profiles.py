"""Steps: a user's laptop and then the phone publish a profile. Offline, the phone restarts with a clock that is three hours
behind, and the laptop with one that is two days ahead. Each publishes a new profile, and then they reach their relay.
With --control both clocks stay right.

Expected: API10, DUR3 and DEL2. One of the two profiles applies, and only the other is deleted.
Got: each device deletes the other's profile. The user has no name and no description on any node.
Cause: crates/shardfeed-node/src/app/feed/profile.rs, merge_replaced_profiles. A device deletes the other profiles if its own
is the newest by order time, which differs between devices: the phone orders the laptop's future-dated profile at its own
start (store/query/wrong_clocks.rs, sort_entries), so each takes its own for the newest. A deletion needs an order that all
devices share, such as (signed time, id). A clock that is set back can also give the reverse: each takes the other's for the
newest, both stay, and nodes show different names.
"""

import sys
import time

from driver import Node, Proxy, link_device, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
proxy = Proxy(relay)
phone = Node("phone", proxy)
laptop = link_device("laptop", phone, proxy)


def publish_profile(node: Node, name: str) -> None:
    content = {"name": name, "about": "Tea grower"}
    node.call("POST", "/v1/entries", {"purpose": "profile", "content": content})


def list_names(node: Node) -> list[str]:
    return [entry["content"]["name"] for entry in node.list_all("entries", purpose="profile")]


for author, reader, name in ((laptop, phone, "first"), (phone, laptop, "second")):
    publish_profile(author, name)
    wait_until(lambda reader=reader, name=name: list_names(reader) == [name], f"{name} arrives")
proxy.disable()
for node, offset_s in ((phone, -3 * 3600), (laptop, 2 * 86_400)):
    node.stop()
    node.clock_offset_s = 0 if "--control" in sys.argv else offset_s
    node.start()
    list_names(node)
time.sleep(1)
publish_profile(laptop, "from the laptop")
publish_profile(phone, "from the phone")
proxy.enabled = True
for node in (phone, laptop):
    node.add_peer(proxy)
    wait_until(node.is_synced, f"{node.name} syncs")
    time.sleep(4)
names = [list_names(node) for node in (phone, laptop)]
print(f"profiles on the phone and the laptop: {names}")
report_failures("devices without a profile", names.count([]))
