"""Steps: a user once revoked a laptop. The user keeps notes in a group without other members, on a phone and a tablet. The tablet is switched
off and retired on the phone. The phone is lost, and the user recovers, which restarts the group. The new phone revokes nothing. The tablet is
switched on and stays online, and the user writes another note. With --control the laptop was not revoked. With --direct the group is an
unanswered direct chat. With --revoke-phone there is no revoked laptop, and the user revokes the lost phone. --retire-again retires the
tablet on the new phone before the restart, which avoids the loss; --retire-late does so after it, which does not.

Expected (DUR8, DUR3; handover.md: from a retired device the receiver takes "Everything"): the new phone shows the earlier note. Build 2e7b9a94 does.
Got: it never does. The retired tablet has the only copy. The known issue names only a revocation by the new primary, and unsent messages.
Cause: commit 1bc209d1, App::may_precede_restart in crates/shardfeed-node/src/app/handover/receiver.rs. restart_group copies the old
revocation with a certificate of the new primary, so it requires confirmation and leaves the tablet unconfirmed. The handover then waits for
cut-offs that may_name_cut_offs never allows, because this device did not make the revocation.
"""

import sys
import time

from driver import Node, link_device, poll_until, recover_device, report_failures, wait_until

is_phone_revoked = "--revoke-phone" in sys.argv
relay = Node("relay", flags=["--relay"])
phone, partner = Node("phone", relay), Node("partner")
phrase, phone_id = phone.get_phrase(), phone.get_device_id()
laptop = link_device("laptop", phone, relay)
laptop_id = laptop.get_device_id()
time.sleep(1)
laptop.kill()
if "--control" in sys.argv or is_phone_revoked:
    phone.call("POST", f"/v1/devices/{laptop_id}/retire", {})
else:
    phone.call("DELETE", f"/v1/devices/{laptop_id}")
tablet = link_device("tablet", phone, relay)
tablet_id = tablet.get_device_id()
if "--direct" in sys.argv:
    group_id = phone.call("POST", "/v1/groups/direct", {"user_id": partner.user_id})["group_id"]
else:
    group_id = phone.call("POST", "/v1/groups", {"name": "notes"})["group_id"]
phone.publish("phone note", group_id=group_id)
wait_until(lambda: "phone note" in tablet.get_texts(), "the tablet has the note")
tablet.publish("tablet note", group_id=group_id)
wait_until(lambda: "tablet note" in phone.get_texts(), "the phone has the note")
time.sleep(2)
tablet.stop()
phone.call("POST", f"/v1/devices/{tablet_id}/retire", {})
time.sleep(3)
phone.kill()

new_phone = recover_device("new_phone", phrase, relay)
if "--retire-again" in sys.argv:
    time.sleep(2)
    new_phone.call("POST", f"/v1/devices/{tablet_id}/retire", {})
if is_phone_revoked:
    time.sleep(2)
    new_phone.call("DELETE", f"/v1/devices/{phone_id}")
wait_until(lambda: new_phone.get_group_state(group_id) == "member", "the group restarts")
if "--retire-late" in sys.argv:
    new_phone.call("POST", f"/v1/devices/{tablet_id}/retire", {})
tablet.start(relay)
wait_until(lambda: tablet.get_status()["is_removed"], "the tablet learns of its retirement")


def list_missing_notes() -> set[str]:
    return {"phone note", "tablet note"} - new_phone.get_texts(group_id=group_id)


def list_late_ids() -> list[str]:
    return [entry["entry_id"] for entry in new_phone.call("GET", "/v1/late-entries")["entries"]]


if not poll_until(lambda: not list_missing_notes(), 20):
    new_phone.publish("new note", group_id=group_id)
    # The phone's revocation also revokes the tablet, so the notes await the user's decision.
    if is_phone_revoked and poll_until(lambda: len(list_late_ids()) == 2):
        new_phone.call("POST", "/v1/late-entries/keep", {"entry_ids": list_late_ids()})
    poll_until(lambda: not list_missing_notes(), 60)
print("missing:", list_missing_notes(), "on the tablet:", tablet.get_texts())
print("waiting_for:", new_phone.call("GET", f"/v1/groups/{group_id}")["waiting_for"])
print("late entries:", new_phone.call("GET", "/v1/late-entries"))
report_failures("notes that the new phone lacks, of 2", len(list_missing_notes()))
