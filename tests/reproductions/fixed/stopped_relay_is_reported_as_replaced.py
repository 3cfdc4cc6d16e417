"""Steps: a phone uses a relay at address A. The relay's public_address is B, at which this phone reaches another node,
as with a private address that two LANs both use, or a stale one. The relay never answered at B. It stops for a while.
With --control nothing listens at B.

Expected (SEC6, OPS13): the relay is reported as unreachable, with key_changed false.
Got: key_changed is true with the other node's key and "the relay moved to B, which presents another key". doctor
reports key_changed instead of connection_refused. 3 of 3 runs. fc745e9 passes. In a separate run the user accepted the
key as doctor advises: the phone then used the other node, listed as A, and the restarted relay had no peer after 30 s.
Cause (by reading): Engine::find_replacement in crates/shardfeed-node/src/engine/failover/moves.rs accepts every
announced address, not only a moved_address at which the relay has answered.
"""

import sys
import time

from driver import Node, report_failures, wait_until

other_relay = Node("other_relay", flags=["--relay"])
if "--control" in sys.argv:
    other_relay.stop()
relay = Node("relay", flags=["--relay", "--public-address", other_relay.address])
phone = Node("phone", relay)
wait_until(phone.is_synced, "the phone syncs with its relay")
time.sleep(3)
relay.stop()
time.sleep(30)
peer = next(peer for peer in phone.get_status()["peers"] if peer["address"] == relay.address)
print({name: peer[name] for name in ("key_changed", "last_error")}, phone.list_doctor_problems())
report_failures(
    "stopped relays that are reported with a changed key, of 1", int(peer["key_changed"])
)
