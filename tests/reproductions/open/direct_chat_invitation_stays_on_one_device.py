"""A direct chat that was started offline on one device never reaches the partner from the user's other devices.

Steps: a user's phone and laptop are on one LAN while the relay is down. On the laptop the user starts a direct chat,
with the relay as its mirror, and writes a message, which syncs to the phone. The laptop is switched off and the relay
returns. On the phone the user opens the chat with `POST /v1/groups/direct` and writes again. The partner is online,
opens a direct chat with the user too, writes, and accepts every invitation. With --control, the user starts the chat on
the phone.
Expected: B4, MIR1 and GRP13. Within 60 s the partner has both of the user's messages.
Got: the phone shows one chat with all three messages, its own marked `stored_elsewhere`. The partner shows only its
own.
Cause: by reading, `offer_invitation` in crates/shardfeed-node/src/app/groups/invitations.rs stores the offer only on
the inviting device, which seals it once it has the invitee's root. No other device takes it over: `resume_direct_group`
in groups/direct.rs invites again only a partner who was removed, not one who is still `invited`.
"""

import sys

from driver import Node, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
phone, partner = Node("phone", relay), Node("partner", relay)
laptop = link_device("laptop", phone, relay, phone)
partner.publish("hello")
wait_until(lambda: "hello" in relay.get_texts(), "the relay knows the partner")
relay.stop()


def open_chat(device: Node, other: Node) -> str:
    body = {"user_id": other.user_id, "mirror_ids": [relay.user_id]}
    return device.call("POST", "/v1/groups/direct", body)["group_id"]


first_device = phone if "--control" in sys.argv else laptop
group_id = open_chat(first_device, partner)
first_device.publish("first", group_id=group_id)
wait_until(
    lambda: all("first" in node.get_texts() for node in (phone, laptop)),
    "both devices have the message",
)
laptop.stop()
relay.start()

phone.publish("second", group_id=open_chat(phone, partner))
wait_until(
    lambda: "second" in phone.get_stored_elsewhere_texts(group_id=group_id),
    "the mirror confirms the message",
)
partner_group_id = open_chat(partner, phone)
wait_until(
    lambda: partner.call("GET", f"/v1/groups/{partner_group_id}")["can_post"],
    "the partner can write",
)
partner.publish("any news?", group_id=partner_group_id)


def list_missing_texts() -> set[str]:
    for group in partner.list_all("groups"):
        if group["state"] == "invited":
            partner.call("POST", "/v1/groups/join", {"group_id": group["group_id"]})
    return {"first", "second"} - partner.get_texts(group_id=partner_group_id)


poll_until(lambda: not list_missing_texts(), 70)
print(f"phone: {phone.list_timeline_texts(group_id=group_id)}")
print(f"partner: {partner.list_timeline_texts(group_id=partner_group_id)}")
report_failures("messages that the partner lacks after 70 s", len(list_missing_texts()))
