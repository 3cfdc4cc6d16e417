# Release 0.5.0 at full size

It continues [time-breakdown.md](time-breakdown.md). Each question needs more than one machine: 8,000 devices take about 7,000 processor seconds in a rejoin, and a power loss needs a disk that forgets.

## The flood

### Question

The flood collapsed at 8,000 devices, and the growth of its repairs does not show with 216. A relay that is short of memory now starts no repair for an evicted chunk, and admits its parent's fills by size.
Does `valley-flood` finish, and if not, which cause starts the repairs? Its stores need 24 machines of 8 cores for devices and 7 for relays, as before.

## The rejoins and the storms

### Question

What do `valley-rejoin` with and without mirrors and `valley-storm` take in the release, on a seed that nobody tuned on? Short absences now get credit first, which 400 devices cannot show with a full uplink.
`valley-rejoin-half-lan` and `valley-storm-restore` have never run at their size. Each takes 25 machines of 8 cores, five of them for relays, as the earlier figures did.

## The claim window in the storm

### Question

The storm took 77 s at `052fc26b` and 95 s at `39083ca9`, on different seeds. Between them, [the claim window](short-returns.md) began to open faster while no relay meters, as after a restart.
Is that the cause? Each commit runs the other's seed, on 25 machines.

## Three valleys

### Question

More than one valley has not returned at once since wire version 2. Do 20,000 devices in three valleys finish, and does the backhaul between their relays become the limit? At the same number of devices
per machine that takes 48 machines, and 8 for relays.

## Real delay and loss

### Question

The lab's shaper models delay and loss above TCP. Do credit and fills hold when the kernel's congestion control sees real ones at an MTU of 1,500, and when a relay's machine loses power at the peak?
`valley-rejoin-1k` answers that with three machines of 8 cores for devices and three of 4 for relays. Three machines of 2 cores repeat the power losses, because the rule for committing a failed import has changed since.
