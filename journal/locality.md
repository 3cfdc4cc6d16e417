# A link's locality

## Problem

Every link that was not a relay's counted as a LAN link: it joined the claim tree, and its pulls needed no claim. Two devices
that a user connects across the internet therefore formed one "LAN", in which one waited for the other's fetch and then received it
over two backhauls. This was found by reading the code, and its cost was not measured.

## Options

| Option | Result |
|---|---|
| Each end judges the address that it sees | The ends disagree if the dialler used a host name, or if a proxy hides the source. The tree needs both ends of an edge. |
| Local only if both addresses are private | mDNS also finds neighbours at public addresses, on campus networks and with IPv6. |
| A threshold on the round-trip time | A busy Wi-Fi network can be slower than a fibre uplink, and the ends measure different times. |
| **Each end sends its evidence in the handshake** | Chosen. Two flag bits, and both ends apply one rule to their union. |

A link is remote if an end sees a public IP address and no end discovered the other. A host name is no evidence: the responder
sees the source address and decides. The simulation and the lab use names at both ends, so their handshakes are unchanged.
The range of carrier NAT, 100.64.0.0/10, counts as public, because it spans a provider or a VPN.

## Limits

- The flags are hints, not proofs. A peer that lies about discovery joins the claim tree, as every peer did before.
- A VPN with private addresses counts as local. So does a host name behind a proxy that shows a private source.
- Links to relays have a locality too, but nothing reads it. In the lab they are all local.
