"""Steps: damage destroys the revocation of a device on the mirror. The revoking user stays offline, and a member that never got it writes.

Expected (OPS9, MIR1): the mirror copies the revocation from the user's root again, and stores the message.
"""

from driver import Node, create_group, link_device, poll_until, report_failures, wait_until
from mirror_damage import activate_mirror, read_membership_payloads, rebuild_without_new_operations

relay = Node("relay", flags=["--relay"])
phone, reader = Node("phone", relay), Node("reader", relay)
tablet = link_device("tablet", phone, relay)
tablet_id = tablet.get_device_id()
group_id = create_group(phone, reader)
wait_until(lambda: tablet.get_group_state(group_id) == "member", "the tablet joins")
activate_mirror(relay, group_id, phone, reader, tablet)
for node in (reader, tablet, relay):
    node.stop()
intact_payloads = read_membership_payloads(relay)
relay.start()
phone.call("DELETE", f"/v1/devices/{tablet_id}")
phone.publish("from the phone", group_id=group_id)
wait_until(
    lambda: phone.count_stored_elsewhere(group_id=group_id) == 1, "the mirror has the revocation"
)
phone.stop()
rebuild_without_new_operations(relay, intact_payloads)
reader.start(relay)
reader.publish("from the reader", group_id=group_id)
is_stored = poll_until(lambda: reader.count_stored_elsewhere(group_id=group_id) == 1, 60)
report_failures("messages that the mirror does not store", int(not is_stored))
