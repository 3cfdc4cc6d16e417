# Release 0.5.0 at full size

It continues [time-breakdown.md](time-breakdown.md). Each question needs more than one machine: 8,000 devices take about 7,000 processor seconds in a rejoin, and a power loss needs a disk that forgets.

## The flood

### Question

The flood collapsed at 8,000 devices, and the growth of its repairs does not show with 216. A relay that is short of memory now starts no repair for an evicted chunk, and admits its parent's fills by size.
Does `valley-flood` finish, and if not, which cause starts the repairs? Its stores need 24 machines of 8 cores for devices and 7 for relays, as before.
