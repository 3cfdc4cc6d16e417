"""Steps: a user recovers and revokes the lost phone, which suspends the tablet. The tablet had deleted a post
offline. It reconnects, and the post's deletion is listed. The user chooses Undo (ignore), and then confirms the tablet.

Expected (members.md: "Undo leaves it as it is"; devices.md: "Nothing restores or erases such a target without a decision"): the post
stays, or the API refuses to ignore a suspended device's deletion, as it refuses to keep that device's entries.
Got: the ignore succeeds, and the confirmation erases the post on every node.
0.4.0: has no ignore; its Undo published a copy, which survives the confirmation.
Likely cause: App::confirm_device removes the cut-offs and does not read Setting::IgnoredDeletion.
"""

import time
import urllib.error

from driver import Node, Proxy, link_device, poll_until, recover_device, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
proxy = Proxy(relay)
phone, follower = Node("phone", relay), Node("follower", relay)
follower.follow(phone)
tablet = link_device("tablet", phone, proxy)
phrase, phone_id = phone.get_phrase(), phone.get_device_id()
entry_id = tablet.publish("post")["entry_id"]
wait_until(lambda: "post" in follower.get_texts(), "the post arrives")
time.sleep(2)
phone.kill()
new_phone = recover_device("new_phone", phrase, relay)
wait_until(lambda: "post" in new_phone.get_texts(), "the post is recovered")
proxy.disable()
tablet.call("DELETE", f"/v1/entries/{entry_id}")
new_phone.call("DELETE", f"/v1/devices/{phone_id}")
time.sleep(3)
proxy.enabled = True


def list_late_ids() -> list[str]:
    return [entry["entry_id"] for entry in new_phone.call("GET", "/v1/late-entries")["entries"]]


wait_until(list_late_ids, "the deletion is listed")
try:
    new_phone.call("POST", "/v1/late-entries/ignore", {"entry_ids": list_late_ids()})
except urllib.error.HTTPError as error:
    report_failures(f"the ignore returned status {error.code}; lost posts", int(error.code != 409))
new_phone.call("POST", f"/v1/devices/{tablet.get_device_id()}/confirm", {})


def count_nodes_without_post() -> int:
    return sum("post" not in node.get_texts() for node in (new_phone, follower))


poll_until(lambda: count_nodes_without_post() == 2, 15)
report_failures("nodes without the post", count_nodes_without_post())
