"""Steps: under release 0.3.0, a junior admin invites a user, who joins and goes offline. The founder concurrently demotes the
junior admin, so every member drops the invitee from the roster. The founder writes 5 messages, which the mirror stores. All nodes
are then upgraded and stay connected for 30 s. The invitee, upgraded too, connects only now. With --control the founder writes
one message after the upgrade. With --bundle the invitee stays offline and imports a bundle of the mirror.

Expected (B3, GRP2; CHANGELOG 0.4.0, "A group that holds a demotion, a lifting or a void addition starts one new epoch" and "A party
that a roster has lost gets no later key"): nodes of 0.4.0 that know that the invitee is on no roster give it no entry.
Got: no node starts an epoch, and the non-member receives and lists all 5 messages.
Cause: compute_state_fingerprint in crates/shardfeed-node/src/app/membership/recompute.rs makes a group of an earlier release be reviewed
only before a write or after a change. Nothing calls recompute_outdated_group_state at the first start, so record.current_epoch keeps an
epoch that is unsafe under the new removal digest; the data channel and create_bundle_seal use its key.
Needs SHARDFEED_BINARY_0_3_0.
"""

import os
import sys
import time

from driver import (
    SCRATCH,
    Node,
    create_group,
    get_binary,
    poll_until,
    report_failures,
    require,
    set_mirror,
    wait_until,
)

earlier_binary = os.environ["SHARDFEED_BINARY_0_3_0"]
relay = Node("relay", flags=["--relay"], binary=earlier_binary)
founder, junior, invitee = (
    Node(name, relay, binary=earlier_binary) for name in ("founder", "junior", "invitee")
)
group_id = create_group(founder, junior)
set_mirror(founder, group_id, relay)
path = f"/v1/groups/{group_id}"
founder.call("PUT", f"{path}/admins/{junior.user_id}", {})
wait_until(lambda: junior.call("GET", path)["role"] == "admin", "the appointment arrives")
founder.stop()
invitee.call(
    "POST", "/v1/groups/join", junior.call("POST", f"{path}/members", {"user_id": invitee.user_id})
)
wait_until(lambda: invitee.get_group_state(group_id) == "member", "the invitee joins")
time.sleep(2)
for node in (invitee, junior, relay):
    node.stop()
founder.start(relay)
founder.call("DELETE", f"{path}/admins/{junior.user_id}")
relay.start()
junior.start(relay)
wait_until(
    lambda: (
        all(invitee.user_id not in node.list_member_ids(group_id) for node in (relay, junior))
        and founder.call("GET", path)["undecided_count"] == 1
    ),
    "every node knows that the addition is void",
)
texts = {f"members only {index}" for index in range(5)}
for text in texts:
    founder.publish(text, group_id=group_id)
wait_until(lambda: texts <= junior.get_texts(), "the messages arrive")
time.sleep(3)
earlier_epoch_id = founder.call("GET", path)["epoch_id"]

for node in (founder, junior, relay, invitee):
    node.stop()
    node.binary = get_binary("shardfeed")
relay.start()
for node in (founder, junior):
    node.start(relay)
if "--control" in sys.argv:
    founder.publish("after the upgrade", group_id=group_id)
time.sleep(30)
print("the epoch is unchanged:", founder.call("GET", path)["epoch_id"] == earlier_epoch_id)
if "--bundle" in sys.argv:
    bundle_path = str(SCRATCH / "bundle")
    require(relay.run_command("bundle", "export", bundle_path).returncode == 0, "the export failed")
    relay.stop()
    invitee.start()
    require(
        invitee.run_command("bundle", "import", bundle_path).returncode == 0, "the import failed"
    )
else:
    invitee.start(relay)
poll_until(lambda: texts <= invitee.get_texts(), 20)
print("state of the invitee:", invitee.get_group_state(group_id))
report_failures("messages that the non-member lists, of 5", len(texts & invitee.get_texts()))
