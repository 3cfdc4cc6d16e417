# Refused data and flapping links

## Problem

| Fault | Seen as |
|---|---|
| A relay downloaded what it refused at every reconnect. | 5 MB for one blocked user, after each restart |
| A relay that refused a user hid the other paths, because a phone declares no public channel to a relay. | Posts undelivered after 90 s |
| Neither end showed a refusal. | `doctor` found nothing on a full relay or its member |
| A run is verified only at its signature, up to 120 KiB later. | Nothing stored after six 10 s connections at 64 kbit/s |

## Options

| Option | Outcome |
|---|---|
| Cancel a response at its first refused batch | Kept only for a quota that fills midway. A fast link has sent a window by then. |
| Decline without pulling | Used only if nothing of the topic is held. Otherwise it would keep out the revocation of the device that filled a quota. |
| Name the refused authors in the pull | Chosen. It also covers one member of a group. The blocked user then costs 838 B in the 30 s after a restart. |
| Tunnel a session through a neighbour to another relay | Not built. It fails if the neighbour uses the same relay or has no relay link. |
| Make a refusing relay a bad parent | Not built. A refusal concerns one topic, and an island dictates the parent. |
| A refusing relay forwards the topic like a phone | Chosen. Relays below it declare nothing, so it has to ask them to join. |
| Shorter runs | Not built. It helps neither stored runs nor one large entry. |
| Fragments that survive a reconnect, and messages that start at 4 KiB | Chosen. All 1,000 posts arrive in the six connections. The two were not measured apart. |

`synced` used to be true with refused data, against its description. Two process tests waited for that and now wait for the refusal.
