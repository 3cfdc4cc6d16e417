"""Steps: a member pins its relay, and follows it to a new public_address. An unrelated relay takes the first address, and both run for
45 s. Then the member's relay is stopped, as for a reboot. With --control nothing listens at the first address.

Expected (OPS8, OPS13): the relay is reported as unreachable, not as replaced. Its key has not changed.
Got: key_changed is true, and `doctor` prints the command that pins the unrelated relay's key. d3eb3b1 reports no key change.
Cause, by reading: Engine::record_foreign_keys in crates/shardfeed-node/src/engine/failover/moves.rs (b542811) recognizes an unrelated
key only if the first address was dialled while the relay answered. A member that stays connected first dials it during the outage.
"""

import sys
import time

from driver import Node, allocate_address, poll_until, report_figure, wait_until

relay, member = Node("relay", flags=["--relay"]), Node("member")
member.call("POST", "/v1/peers", {"address": relay.get_status()["peer_address"]})
wait_until(member.is_synced, "the member syncs")
first_address, new_address = relay.address, allocate_address()
relay.flags += ["--public-address", new_address]
for address in (first_address, new_address):
    relay.stop()
    relay.address = address
    relay.start()
    member.publish(address)
    wait_until(
        lambda address=address: address in relay.get_texts(), f"the member reaches {address}"
    )
    time.sleep(2)
if "--control" not in sys.argv:
    unrelated = Node("unrelated", flags=["--relay"])
    unrelated.stop()
    unrelated.address = first_address
    unrelated.start()
time.sleep(45)
relay.stop()
is_reported = poll_until(lambda: any(peer["key_changed"] for peer in member.list_all("peers")), 30)
print(f"doctor: {sorted(member.list_doctor_problems())}")
report_figure("the relay is reported as replaced", is_reported, not is_reported)
