# Syncing after a change of network

## Problem

After a move from Wi-Fi to mobile data, a device took 8 to 22 s to sync. Its connection was silent instead of closed. Only the
Rust API and the bindings could report the change, and the report merely requested an acknowledgement: the link was closed 9 s later, and the
same address was not dialled meanwhile.

## Options

| Option | Result |
|---|---|
| Close every link at the report | The browser app reports whenever it becomes visible, and each needless reconnection costs a handshake and a resumption. |
| Dial a second link beside the first | The same cost, and two links per address in the dial state. |
| QUIC's connection migration | A new transport; see [transport](transport.md). |
| **Close a link that receives no byte for 600 ms and two round trips** | Chosen. A working link costs one request and its acknowledgement. |

A native device and a browser that both moved to another subnet behind NAT exchanged a post through their relay 752 ms after the report, on a path
without delay. A real path adds about eight round trips.

## Limits

The daemon does not watch the interfaces itself: its host, or the open web app, reports the change. A link whose relay is too busy to
acknowledge within the timeout is replaced needlessly, once per report.
