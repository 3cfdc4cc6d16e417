# A native node that accepts WebRTC

## Problem

A browser could reach a village box only with a domain name and a certificate, which need the uplink that is down.

## Library

| Option | Result |
|---|---|
| `str0m` 0.26 with `rust-crypto` | It still builds `aws-lc-sys`, a large C library, to generate a certificate. The release must cross-compile for ARM and musl. |
| `str0m` with a crypto provider of our own | It needs SRTP ciphers that a data channel never uses, and compiles the media stack. |
| **The three crates under `str0m`: `is` for STUN, `dimpl` and `sctp-proto`** | Chosen. 21 new packages in the lock file, all pure Rust. A negotiated channel needs no DCEP, and ICE-lite is one stateless reply. |

They are dependencies of the binary only, so neither the engine nor the bindings grow.

## Certificate

A browser must know the DTLS fingerprint before it dials.

| Option | Result |
|---|---|
| One certificate per node, with its fingerprint in the address | A second address format, and one more file that a backup and a replacement must keep. |
| A certificate derived from the peer key | The browser would need P-256 in its engine, and `IP:7655` without a key would not work. |
| **One public certificate for all nodes** | Chosen. The address that a node already prints is enough. |

DTLS then protects nothing, like TCP. The Noise link inside authenticates the node and encrypts. The server keeps DTLS cookies on, because ICE with
a public password does not prove the source address.

## Who may connect

The first version had one ICE password for all nodes. Unlike a TCP port, that is reachable from any web page, which could have scanned its visitor's LAN,
linked to a native device, and tested whom its user follows. Enabling the port only on relays would keep browsers from a laptop or an Android node.
A device's credentials are therefore a prefix of its peer key, which its printed address already holds. A relay accepts any, so that a browser still learns
of a replaced box's new key.

## A stall that looked like packet loss

With 2% loss, a file of 2 MB took 1.5 to 22 s in either direction, and some fetches failed. The first guess was SCTP's retransmission timeout, but five of nine
downloads without loss took 12 s too. The session read its SCTP stream before it had passed the last datagram through DTLS, so the end of a burst waited for
the next packet, up to the link's keep-alive. With the order corrected, 32 transfers with loss took 0.4 to 1.7 s.
