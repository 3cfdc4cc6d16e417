"""Steps: Alice and Bob are the only members of a group. Alice's second device is stolen. The thief excludes Bob while only the relay is
online, so the operation reaches nobody. Alice revokes that device, and goes on chatting with Bob, who is on both rosters. Later she
replaces her phone with the recovery phrase. With --restore there is no theft: Alice excludes Bob and restores a backup, so that Bob
returns, as protocol/groups says. With --control nobody excludes Bob.

Expected (GRP4 "nobody drops off unremoved", DEV4, DEV7): Bob stays a member, and the new phone joins through him.
Got: the new phone signs a notice of Bob's exclusion by itself. Bob's state is `excluded` and he cannot write. The phone stays `joining`,
so nobody can invite him again. On build 592f0b09 the phone stays `joining` too, but Bob remains a member.
Cause: App::send_lost_exclusion_notice in crates/shardfeed-node/src/app/settings/removed_parties.rs (commit ecaabfb1) trusts the register
RemovedParties. No device of the user corrects that register when its roster keeps a party that the register names.
"""

import shutil
import sys
import time

from driver import (
    SCRATCH,
    Node,
    create_group,
    exchange_messages,
    link_device,
    poll_until,
    recover_device,
    report_failures,
    require,
    wait_until,
)

relay = Node("relay", flags=["--relay"])
alice, bob = Node("alice", relay), Node("bob", relay)
phrase, group_id = alice.get_phrase(), create_group(alice, bob)
member_path = f"/v1/groups/{group_id}/members/{bob.user_id}"
if "--restore" in sys.argv:
    time.sleep(3)
    result = alice.run_command("backup", str(SCRATCH / "backup"))
    require(result.returncode == 0, f"the backup failed: {result.stderr}")
    alice.call("DELETE", member_path)
    wait_until(lambda: bob.get_group_state(group_id) == "excluded", "the notice arrives")
    time.sleep(2)
    alice.stop()
    shutil.rmtree(alice.directory)
    shutil.copytree(SCRATCH / "backup", alice.directory)
    alice.start(relay)
    wait_until(lambda: bob.get_group_state(group_id) == "member", "Bob returns")
else:
    stolen = link_device("stolen", alice, relay)
    stolen_id = stolen.get_device_id()
    wait_until(lambda: stolen.get_group_state(group_id) == "member", "the second device joins")
    time.sleep(3)
    alice.stop()
    bob.stop()
    if "--control" not in sys.argv:
        stolen.call("DELETE", member_path)
    time.sleep(3)
    stolen.stop()
    alice.start(relay)
    time.sleep(3)
    alice.call("DELETE", f"/v1/devices/{stolen_id}")
    bob.start(relay)
exchange_messages(alice, bob, group_id)
require(bob.user_id in alice.list_member_ids(group_id), "Bob is not on Alice's roster")
time.sleep(3)
alice.stop()
new_phone = recover_device("new_phone", phrase, relay)
is_excluded = poll_until(lambda: bob.get_group_state(group_id) == "excluded", 30)
time.sleep(40 if is_excluded else 0)
print("Bob:", bob.get_group_state(group_id), "new phone:", new_phone.get_group_state(group_id))
report_failures(
    "members that the recovery excluded", int(bob.get_group_state(group_id) != "member")
)
