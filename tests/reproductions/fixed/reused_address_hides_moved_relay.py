"""Steps: a member adds its relay as HOST:PORT, which pins the first key, and follows it to a new public_address as in "Move
a relay". Another relay then starts at the old address, as when the old machine is reused. The member restarts and posts.
--control leaves the old address unused.

Expected (OPS8, B4): the member dials the address at which its pinned relay last answered, and the post arrives in 60 s.
Got: it links only to the other relay, and the post does not arrive. `doctor` advises accepting the other relay's key.
2 of 2 runs. fc745e9 fails too. A member that added KEY@HOST:PORT syncs, but gets the same advice.
Cause (by reading): a link with a changed key does not set `is_failing`, so Engine::update_failover in
crates/shardfeed-node/src/engine/failover.rs selects no alternative, not even `moved_address`.
"""

import sys
import time

from driver import Node, allocate_address, poll_until, report_figure, wait_until

relay, member, other_relay = (
    Node("relay", flags=["--relay"]),
    Node("member"),
    Node("other", flags=["--relay"]),
)
other_relay.stop()
member.add_peer(relay)
wait_until(member.is_synced, "the member syncs")
old_address, new_address = relay.address, allocate_address()
relay.flags += ["--public-address", new_address]
for address in (old_address, new_address):
    relay.stop()
    relay.address = address
    relay.start()
    member.publish(address)
    wait_until(
        lambda address=address: address in relay.get_texts(), f"the member reaches {address}"
    )
    time.sleep(2)
if "--control" not in sys.argv:
    other_relay.address = old_address
    other_relay.start()
member.stop()
member.start()
member.publish("after the restart")
is_stored = poll_until(lambda: "after the restart" in relay.get_texts(), 70)
print(member.list_doctor_problems())
report_figure("the moved relay has the member's post", is_stored, is_stored)
