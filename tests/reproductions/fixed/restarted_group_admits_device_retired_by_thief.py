"""Steps: a user keeps notes in a group without other members. A thief has the phone, links a tablet, takes it offline, and retires it on
the phone. The user recovers, which restarts the group, and revokes the phone. Only after the revocation the thief's tablet writes a
message, invites the thief's own account and connects. The user then writes a note. With --direct the group is an unanswered direct chat, in
which the user writes right after the revocation, and the partner accepts later. With --control the thief does not retire the tablet, and
the user revokes with include_linked.

Expected (B3, GRP2, DEV4, DEV6; devices.md: such a device "is cut off like the stolen one"): the tablet has no authority after the revocation.
Got: the thief's account becomes a member and reads the new note. The forged message is shown without `late`, with --direct also to the
partner. Builds 592f0b09 and 5a5bebbc pass.
Cause: commit 51162b91, App::may_precede_restart in crates/shardfeed-node/src/app/handover/receiver.rs takes the handover of every
retired device of the founder. A restarted group names no cut-offs until confirm_restart (restart.rs), or in a direct chat until the first
sync, so the check of commit f20ebd64 does not apply, and the later cut-offs include what the tablet handed over.
"""

import sys
import time

from driver import Node, Proxy, link_device, poll_until, recover_device, report_failures, wait_until

is_control, is_direct = "--control" in sys.argv, "--direct" in sys.argv
relay = Node("relay", flags=["--relay"])
tablet_proxy = Proxy(relay)
phone, thief, partner = Node("phone", relay), Node("thief", relay), Node("partner")
phrase, phone_id = phone.get_phrase(), phone.get_device_id()
if is_direct:
    group_id = phone.call("POST", "/v1/groups/direct", {"user_id": partner.user_id})["group_id"]
else:
    group_id = phone.call("POST", "/v1/groups", {"name": "notes"})["group_id"]
phone.publish("first", group_id=group_id)
tablet = link_device("tablet", phone, tablet_proxy)
wait_until(lambda: tablet.get_group_state(group_id) == "member", "the tablet joins")
time.sleep(3)
tablet_proxy.disable()
if not is_control:
    phone.call("POST", f"/v1/devices/{tablet.get_device_id()}/retire", {})
time.sleep(2)
phone.kill()

new_phone = recover_device("new_phone", phrase, relay)
time.sleep(2)
query = "?include_linked=true" if is_control else ""
revocation = new_phone.call("DELETE", f"/v1/devices/{phone_id}{query}")
print("unreviewed devices:", len(revocation["unreviewed_device_ids"]))
wait_until(lambda: new_phone.get_group_state(group_id) == "member", "the group restarts")
if is_direct:
    new_phone.publish("private", group_id=group_id)

tablet.publish("forged", group_id=group_id)
if not is_direct:
    invitation = tablet.call("POST", f"/v1/groups/{group_id}/members", {"user_id": thief.user_id})
tablet_proxy.enabled = True
time.sleep(20)
if is_direct:
    partner.add_peer(relay)
    wait_until(lambda: partner.get_group_state(group_id) == "invited", "the invitation arrives")
    partner.call("POST", "/v1/groups/join", {"group_id": group_id})
    wait_until(lambda: "private" in partner.get_texts(), "the partner gets the message")
else:
    new_phone.publish("private", group_id=group_id)
    thief.call("POST", "/v1/groups/join", invitation)
is_read = poll_until(lambda: "private" in thief.get_texts(), 20)
is_shown = "forged" in (partner if is_direct else new_phone).get_texts(group_id=group_id)
print("the thief's account reads the message:", is_read, "the forged one is shown:", is_shown)
report_failures("leaked or forged messages, of 2", is_read + is_shown)
