"""Steps: a user with a real name and a reader follow each other. The reader's laptop goes offline and marks the notifications as
read. The user replaces the name and deletes that profile, and the reader's phone shows no name. Then the laptop returns.
With --control the laptop marks nothing.

Expected: API10 and STO5. Neither device shows the real name again.
Got: the phone shows the deleted real name for good, and the laptop shows none.
Cause: import_notifications in crates/shardfeed-node/src/app/social/notifications.rs saves the name in a shared record whenever the
profile has none. save_known_name in feed/profile.rs (14a9af3) does not tell a deleted profile from one that is not stored.
"""

import sys
import time

from driver import Node, Proxy, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
proxy = Proxy(relay)
phone, user = Node("phone", relay), Node("user", relay)
phone.follow(user)
laptop = link_device("laptop", phone, proxy)


def get_shown_name(node: Node) -> str | None:
    return node.call("GET", f"/v1/profiles/{user.user_id}")["name"]


def publish_name(name: str) -> str:
    entry = user.call("POST", "/v1/entries", {"purpose": "profile", "content": {"name": name}})
    wait_until(lambda: get_shown_name(phone) == name, f"the phone shows {name}")
    return entry["entry_id"]


publish_name("Zhang Wei")
user.follow(phone)
wait_until(lambda: laptop.list_all("notifications"), "the follow notice arrives")
time.sleep(3)
proxy.disable()
if "--control" not in sys.argv:
    laptop.call("POST", "/v1/notifications/read", {})
user.call("DELETE", f"/v1/entries/{publish_name('Tea drinker')}")
poll_until(lambda: get_shown_name(phone) is None, 15)
print(f"before the laptop returns, the phone shows {get_shown_name(phone)!r}")
proxy.enabled = True
laptop.add_peer(proxy)
wait_until(laptop.is_synced, "the laptop syncs")
time.sleep(15)
names = [get_shown_name(node) for node in (phone, laptop)]
print(f"the phone and the laptop show {names}")
report_failures("devices that show the deleted name", names.count("Zhang Wei"))
