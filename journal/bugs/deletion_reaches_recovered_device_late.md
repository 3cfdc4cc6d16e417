# A deletion does not reach a recovered device within 60 s of healing

**Status:** fixed, though only partly traced. **Found by** simulation seed 41003099 at cd641b12 (`delivery`, P4).

**Symptom.** 60 s after all faults have ended, one device still shows a group message that its author deleted. The other eight devices have erased it.

**Steps.** The seed has 15 nodes, two of them relays, and a group of three users without a mirror.

1. One user revokes a device and recovers twice, on nodes 13 and 14. Node 13 has a 32 kB/s link to relay 1, and that link is its only one.
2. Another user recovers on node 11, which is wiped. Its only link, also 32 kB/s, is to node 7.
3. Several nodes alter or replay messages, relay 1 and the admin's node 2 crash, and node 8 deletes its message at 37.0 s and is then rolled back.
4. All faults end at 37.5 s. Node 7 has moved to relay 0, and returns to relay 1 at 55 s.

**Traced in the debug log.**

- The model is right: node 13 holds the author's log up to sequence 2, and nodes 2 and 8 hold sequence 3, the tombstone.
- Node 13 has the same membership heads as those two, but imports no batch of the group's data after healing. It also lacks two empty message logs that they hold.
- The group has no control session between 45 and 55 s, nor between 71 and 91 s. The admin's hiding of another message takes over 20 s to reach two devices.
- At 91 s relay 0 and nodes 2 and 3 each repair a port with the cause "it does not acknowledge". Control sessions resume at once, and are still running when the check fails at 97 s.
- The failure depends on timing. With the last `Wait(1)` changed to 2, 20 or 200 ms, all three runs pass; the median takes 37 s to converge and the slowest 60 s.

**Cause, inferred.** The delivery is late, not lost; the failing run was not observed beyond 97 s. A port has [60 s to acknowledge an update](../../docs/protocol/repair.md#repairs),
so the repairs at 91 s belong to an update from about 31 s, before healing. Until that timeout, the control channel does not reconcile those members, which probably leaves node 13 on another epoch's data channel.
Neither the epochs nor the reason for the missing acknowledgement were checked.

The three ports report the delta format `Unsupported` and an update count of 0, which suggests the control channel. A service sends no updates, so by the code one of the nodes
that altered messages caused an update there, which nobody acknowledges. At 82b4dc8c the seed's script converges in 59.2 s, so the delay remains.

**Fix.** A port of a channel without fills has 8 s to acknowledge an update, instead of 60 s. The seed now converges in 11.4 s, but other changes have also altered its run.

**Test.** `router::tests::failover::an_unacknowledged_update_delays_the_repairs_of_a_service_by_under_15_s`. At cd641b12, `RUST_LOG=debug shardfeed-lab simulate --seed 41003099` replays it. The minimizer was stopped after about 90 s, before it had written a shorter script than the seed's 231 lines.
