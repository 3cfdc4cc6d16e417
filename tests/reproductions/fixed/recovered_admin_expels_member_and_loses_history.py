"""A recovered admin that joins through an excluded member expels the group's real member and gets none of the history.

Steps: an admin and one member exchange six messages. The admin excludes that member, which is offline, and syncs with the relay. Away
from the relay it adds a newcomer over a direct link, which reads the history and posts. The phone is lost. The user recovers and revokes
it. The excluded member comes online, and the recovered device joins and posts at once (5 s later with `--delay`). The newcomer comes
online 10 s later. With `--control` the excluded member stays offline.
Expected (GRP4, DUR3, DEV7): the newcomer stays a member, and the recovered device lists all seven messages. 7a91121 does that.
Result: the newcomer is `excluded` although nobody removed it, and the recovered device lists no message, not even its user's own.
With `--alone` there is no newcomer, and the device also lists none (7a91121 stays `joining`). Without the post the newcomer stays, and
with `--alone` the excluded member's three messages from before its exclusion are still missing.
Cause: `apply_transfer` (app/control/admission.rs, db6e077) joins through `list_lost_exclusions` with the excluded member's stale
ledger, whose keyring tag "sole member" is outdated. The repeated exclusion and the phone's revocation name no message log and not the
addition, so the addition is void and all messages are late, held only by non-members.
"""

import sys
import time

from driver import (
    Node,
    Proxy,
    create_group,
    exchange_messages,
    poll_until,
    recover_device,
    report_failures,
    wait_until,
)

has_newcomer = "--alone" not in sys.argv
relay = Node("relay", flags=["--relay"])
phone_link, excluded_link = Proxy(relay), Proxy(relay)
phone, excluded, newcomer = (
    Node("phone", phone_link),
    Node("excluded", excluded_link),
    Node("newcomer"),
)
phrase, phone_id = phone.get_phrase(), phone.get_device_id()
group_id = create_group(phone, excluded)
group_path = f"/v1/groups/{group_id}"
texts = set(exchange_messages(phone, excluded, group_id))
excluded_link.disable()
phone.call("DELETE", f"{group_path}/members/{excluded.user_id}")
time.sleep(3)
phone_link.disable()
if has_newcomer:
    newcomer.add_peer(phone)
    code = phone.call("POST", f"{group_path}/members", {"user_id": newcomer.user_id})["invite_code"]
    newcomer.call("POST", "/v1/groups/join", {"invite_code": code})
    wait_until(lambda: newcomer.get_group_state(group_id) == "member", "the newcomer joins")
    wait_until(
        lambda: newcomer.get_texts(group_id=group_id) == texts, "the newcomer has the history"
    )
    newcomer.publish("newcomer", group_id=group_id)
    texts.add("newcomer")
    time.sleep(2)
phone.kill()

recovered = recover_device("recovered", phrase, relay)
wait_until(lambda: recovered.get_group_state(group_id), "the recovered device knows the group")
recovered.call("DELETE", f"/v1/devices/{phone_id}")
excluded_link.enabled = "--control" not in sys.argv
poll_until(lambda: recovered.get_group_state(group_id) == "member", 20)
if recovered.get_group_state(group_id) == "member":
    time.sleep(5 if "--delay" in sys.argv else 0)
    recovered.publish("recovered", group_id=group_id)
time.sleep(10)
newcomer.add_peer(relay)
poll_until(lambda: texts <= recovered.get_texts(group_id=group_id), 65)
print("states:", [node.get_group_state(group_id) for node in (recovered, excluded, newcomer)])
report_failures("missing messages", len(texts - recovered.get_texts(group_id=group_id)))
