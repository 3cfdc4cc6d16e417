"""Steps: under release 0.4.0, a revoked phone deletes a group message on one member. The admin excludes the user, and that
member gets the message back, for which both hold a marker. All nodes are upgraded, and a newcomer joins.

Expected: both members and the newcomer show the message, and a later message is confirmed, which needs equal heads.

Needs SHARDFEED_BINARY_0_4_0.
"""

import os

from driver import (
    Node,
    create_group,
    get_binary,
    link_device,
    poll_until,
    report_failures,
    wait_until,
)

earlier_binary = os.environ["SHARDFEED_BINARY_0_4_0"]
relay = Node("relay", flags=["--relay"], binary=earlier_binary)
admin, laptop, member = (
    Node(name, relay, binary=earlier_binary) for name in ("admin", "laptop", "member")
)
phone = link_device("phone", laptop, relay, binary=earlier_binary)
group_id = create_group(admin, laptop, member)
entry_id = laptop.publish("message", group_id=group_id)["entry_id"]
wait_until(
    lambda: all("message" in node.get_texts() for node in (phone, member, admin)), "it arrives"
)
for node in (laptop, admin, relay):
    node.stop()
laptop.start()
laptop.call("DELETE", f"/v1/devices/{phone.get_device_id()}")
phone.add_peer(member)
phone.call("DELETE", f"/v1/entries/{entry_id}")
wait_until(lambda: "message" not in member.get_texts(), "the member applies the deletion")
for node in (phone, member):
    node.stop()
relay.start()
laptop.add_peer(relay)
admin.start(relay)
laptop.publish("revoked", group_id=group_id)
wait_until(lambda: "revoked" in admin.get_texts(), "the admin gets the revocation")
member.start(relay)
wait_until(lambda: laptop.call("GET", "/v1/late-entries")["entries"], "the deletion spreads")
admin.call("DELETE", f"/v1/groups/{group_id}/members/{laptop.user_id}")
wait_until(lambda: "message" in member.get_texts(), "release 0.4.0 restores the message")

laptop.stop()
for node in (admin, member, relay):
    node.stop()
    node.binary = get_binary("shardfeed")
relay.start()
for node in (admin, member):
    node.start(relay)
newcomer = Node("newcomer", relay)
invite = admin.call("POST", f"/v1/groups/{group_id}/members", {"user_id": newcomer.user_id})
newcomer.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
wait_until(lambda: "revoked" in newcomer.get_texts(), "the newcomer syncs")
member.stop()
admin.publish("upgraded", group_id=group_id)
is_confirmed = poll_until(lambda: "upgraded" in admin.get_stored_elsewhere_texts(group_id=group_id))
member.start(relay)
wait_until(lambda: "upgraded" in member.get_texts(), "the member syncs")
holders = [node.name for node in (admin, member, newcomer) if "message" in node.get_texts()]
print(f"holders: {holders}, confirmed: {is_confirmed}")
report_failures("failed checks, of 4", 3 - len(holders) + int(not is_confirmed))
