"""Steps: the partner leaves a direct chat. The user's phone, offline, resumes it and writes a message. The laptop, which
still lists the chat as ended, deletes it. The phone then connects. With --control the laptop deletes nothing.
With --stale-tablet the phone is online, and the laptop deletes while it is connected only to an equally stale tablet.

Expected (B1, DUR3; delete_chat: "a resumption that this device missed" lists the chat again): the phone keeps it.
Got: all of the user's devices leave the resumed chat and erase the message and its file; only the partner keeps them.
3 of 3 runs, and 2 of 2 with --stale-tablet. fc745e9 fails too: the fix of stale_deletion_leaves_resumed_chat is incomplete.
Cause: finish_conditional_departure in crates/shardfeed-node/src/app/settings/departure_waits.rs evaluates the condition on the
deleting device after its first sync. The shared departure has no held_ids, so the device that resumed applies it.
"""

import sys
import time

from driver import (
    Node,
    disable_compression,
    link_device,
    make_text,
    poll_until,
    report_failures,
    wait_until,
)

disable_compression()

HAS_TABLET = "--stale-tablet" in sys.argv
relay = Node("relay", flags=["--relay"])
phone, partner = Node("phone", relay), Node("partner", relay)
laptop = link_device("laptop", phone, relay)
tablets = [link_device("tablet", phone, relay)] if HAS_TABLET else []
devices = [phone, laptop, *tablets]
group_id = phone.call("POST", "/v1/groups/direct", {"user_id": partner.user_id})["group_id"]
path = f"/v1/groups/{group_id}"
wait_until(
    lambda: all(node.get_group_state(group_id) == "member" for node in devices), "the devices join"
)
wait_until(lambda: partner.get_group_state(group_id) == "invited", "the invitation arrives")
partner.call("POST", f"{path}/leave", {})
wait_until(
    lambda: all(node.call("GET", path)["partner_state"] == "left" for node in devices),
    "the departure arrives",
)
time.sleep(2)
if HAS_TABLET:
    laptop.stop()
    tablets[0].stop()
    tablets[0].start()
    laptop.start(*tablets)
else:
    phone.stop()
    phone.start()
phone.call("POST", "/v1/groups/direct", {"user_id": partner.user_id})
content = make_text(3000).encode()
phone.publish_file(content, group_id)
time.sleep(2)
if "--control" not in sys.argv:
    laptop.call("DELETE", path)
time.sleep(5)
(laptop if HAS_TABLET else phone).add_peer(relay)
time.sleep(25)
if partner.get_group_state(group_id) == "invited":
    partner.call("POST", "/v1/groups/direct", {"user_id": phone.user_id})
poll_until(lambda: "photo" in partner.get_texts(), 60)
nodes = [*devices, partner]
for node in nodes:
    groups = [
        (group["state"], group["partner_state"], group.get("waiting_for"))
        for group in node.list_all("groups")
    ]
    print(
        f"{node.name}: {groups=}, texts={node.get_texts()}, has_file={node.has_bytes_on_disk(content)}"
    )
report_failures(
    "messages that the phone no longer lists, of 1", int("photo" not in phone.get_texts())
)
