# Leaving a relay and returning to it

## Problem

Credit limits what a failover loses to the open grants. By reading, three things remained:

| Case | What happened |
|---|---|
| The relay hangs | A device tested a silent link only while its session was not synced. One that waited only for its groups noticed at its next keepalive, up to 10 s later, plus the stall timeout. |
| The relay returns | All of its devices redial within 2 to 8 s. Each dropped the sibling at the handshake, and then waited for admission at a cold relay. |
| The relay flaps | Devices returned 10 to 20 s after each failure, and paid for another failover. |

## Options for the return

Only the chosen one was built.

| Option | Why not |
|---|---|
| Keep both links until the relay has admitted the device | The new session pulls at once, under the credit of the other relay. Each link also costs memory on both. |
| Stay until the catch-up ends | The second uplink would be idle when it is needed. |
| A busy flag in the handshake, and random retries | 4,000 devices that retry every second cost half a core in handshakes. |
| **A delay in the handshake's spare four bits** | Chosen. A device dials at most twice, and one without a sibling never waits. |

The relay allocates 2 ms to each dial, which is below the rate that it [admits](relay-threads.md#admission-on-four-cores), and adds time for the links that already wait.
The failback delay doubles after each return whose link lasted under 60 s. A device tests the link whenever it has an open claim or a request for credit.

## Results

| Simulated test | Without the change | With it |
|---|---|---|
| 40 devices, 250 ms per dial | 31 return in one second | At most 8 per second, and each always has a relay |
| A relay that fails every 20 s for 10 minutes | 28 returns | At most 6 |
| A metering relay hangs while a device waits for its backlog | The device has no sibling after 5 s | It has one |

The lab's failovers were not timed with and without this change: 200 devices per relay are too few for a delay of 1 s.
