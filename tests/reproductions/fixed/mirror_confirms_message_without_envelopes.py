"""Steps: a group has an admin, a member and a mirror. The admin gives an invite code to a user whose phone has never been
online. The admin and the member go offline. The newcomer joins through the mirror, writes a message as soon as its state is
`member`, and goes offline 1 s after the message is `stored_elsewhere`. The member comes online.
With --control the newcomer writes 5 s after joining.

Expected (MIR1, MIR5, B4): the member reads the message from the mirror within 60 s.
Got: the member has the ciphertext and `waiting_for: key` until the newcomer or a device with a membership log is online with
it or answers its RequestSecrets. The newcomer saw `stored_elsewhere`, after which `suspend` closes its links. A ninth device
of one user, which gets no secrets from the keyring, triggers it too.
Cause: the newcomer has no secret, so its first write starts an epoch. list_package_recipients in
crates/shardfeed-node/src/app/mirrors/key_packages.rs seals it to the authors of the logs that it holds, which before its
first sync are only the membership logs. The mirror's certify_unseen_devices names only devices that have no log on the mirror.
The audit that closes the gap (schedule_key_audits) starts seconds after the receipt.
"""

import sys
import time

from driver import Node, create_group, poll_until, report_failures, set_mirror, wait_until

relay = Node("relay", flags=["--relay"])
admin, member, newcomer = Node("admin", relay), Node("member", relay), Node("newcomer")
group_id = create_group(admin, member)
set_mirror(admin, group_id, relay)
path = f"/v1/groups/{group_id}"
member.publish("earlier", group_id=group_id)
code = admin.call("POST", f"{path}/members", {"user_id": newcomer.user_id})["invite_code"]
wait_until(lambda: admin.get_mirror_state(group_id) == "active", "the mirror is active")
time.sleep(3)
admin.stop()
member.stop()
newcomer.add_peer(relay)
newcomer.call("POST", "/v1/groups/join", {"invite_code": code})
while newcomer.get_group_state(group_id) != "member":
    time.sleep(0.005)
if "--control" in sys.argv:
    time.sleep(5)
newcomer.publish("hello", group_id=group_id)
wait_until(
    lambda: "hello" in newcomer.get_stored_elsewhere_texts(group_id=group_id), "the mirror confirms"
)
time.sleep(1)
newcomer.stop()
member.start(relay)
is_delivered = poll_until(lambda: "hello" in member.get_texts(group_id=group_id), 62)
print(f"member waiting_for: {member.call('GET', path)['waiting_for']}")
report_failures("confirmed messages that the member cannot read, of 1", int(not is_delivered))
