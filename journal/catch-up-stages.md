# The stages of a catch-up, and devices that return asleep

## Problem

After a flood the links need many minutes, so the time to the last entry says little about when a member can use the app. And a device that slept
at the end of its `rejoin` had no path at that moment, so the lab expected nothing of it and reported it as finished at once.

## Choices

| Question | Choice | Instead of |
|---|---|---|
| A chat's newest entry | The greatest timestamp among the backlog's entries, as the device shows them. A later live entry counts too. | The plan's last entry. Running devices write their backlog through the API just before time 0, so its timestamps are not the planned ones. Setting them would have changed the bytes of every scenario. |
| Excerpts | Every 2 s, an unfinished device is asked for the newest entry of each chat that has an excerpt | Commits, which do not report excerpts |
| A sleeper's backlog | The entries of all nodes that stay awake | The entries of other sleepers too, which without a mirror may never meet it |
| Percentiles and bounds | Those of the awake devices. Sleepers have their own rows, by the clock and by their time online. | One distribution. Its p99 would be the length of a sleep, and the awake devices' P4 exemption would last as long. |
| Half of the devices without a LAN | They are the first to get a relay link | Two independent draws, which leave 5% of the devices with no link and so lighten the load |

No earlier scenario has both a `rejoin` and a `sleep`, and `lan_share = 1` draws the same links as before, so no earlier figure changes.

## First figures

In `valley-300-real` with real text, before any ordering by class, the stages hardly differed at p99: direct chats 26.4 s, newest entries 30.3 s, complete 30.9 s.
That is one run on a saturated machine.

The flood's variants have not run at their sizes. A cut with 60 devices, 6 hours of backlog, sleep, files and half of the LAN links had no finished awake device after 350 s,
at a bound of 26 s: files took 57 of the 69 MB from the relays. Files already waited for an overloaded relay's credit; the cause was not traced.
