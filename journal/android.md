# The Android preview

## Problem

A closed browser does not sync, and Android browsers in mainland China get no push. No Android system was available, so whatever needs one had to stay small.
An idle link exchanged 24 packets a minute, which keeps a mobile radio awake.

## Idle links

A packet is a TCP segment, so each record counts twice. The target was 2 a minute, and a direct message within 60 s.

| Option | Packets a minute | Result |
|---|--:|---|
| Disconnect, and reconnect every 60 s | Over 10, by count | The TCP and Noise handshakes alone exceed the target. Not built. |
| One unanswered keepalive a minute | 2, by count | Nothing is left for a second link, and the phone learns of a dead path only from TCP. Not built. |
| **A request and its answer every 180 s, and hourly on other links** | 1.45; 1.87 with six neighbours | Chosen. Measured over two simulated hours. Messages arrive within 2 s, because the link stays open. |

The price is that a silent failure takes up to 190 s to find, so the 60 s hold only on a working path. 180 s is a guess at what carriers' NATs tolerate.

Three other rules assumed keepalives:

- A device whose parent is a low-power phone would have waited an hour for one that had left. It probes after 15 s, and so keeps its 24 s.
- A neighbour that returns could lose its new link to the dead duplicate. A new link now probes the older one.
- A busy relay measures its uplink by probing idle links. It skips low-power ones.

### With real sockets

A low-power, metered device and a relay on a veth pair, one run each:

| Last action | Measured | TCP segments | Other frames, presumably ARP | Frames a minute |
|---|---|--:|--:|--:|
| A post, 25 s earlier | 9 minutes | 10 | 12 | 2.4 |
| Creating a group without other members, 40 s earlier | 12 minutes | 43 | 8 | 4.25 |

The simulation shows the cause of the second row. The relay opens two circuits to the device, which ends them at once, 1, 2, 4, ... 2,048 s after the creation.
Each round is five records, and the doubling makes them rare after a quarter of an hour. Why the relay keeps trying was not investigated.

## The node on Android

| Decision | Reason |
|---|---|
| A static musl executable as a child process, not JNI | No NDK was available, and SQLite and ring need its headers. Android 12 may kill a busy child, so JNI is better once an NDK is at hand. |
| Not static glibc | It calls `rseq` and `set_robust_list`, which Android's seccomp policy lacks |
| `getifaddrs` is replaced by symbol, with `SIOCGIFCONF` | Android refuses `RTM_GETLINK`, and the mDNS library calls the function itself. It is the only unsafe code of the command line, and only in builds with `no-netlink`. |
| Names are resolved by the parent over loopback TCP | musl needs `/etc/resolv.conf`. Passing DNS servers instead would bypass Private DNS and VPNs. |
| A fixed API port, and a new token at each start | Drafts belong to the origin. Another app can take the port while the node is down, and the token that it then sees is already void. |
| Java without lambdas, and reflection for API 26 | Debian has only the dexer dx, in bullseye, and the `android.jar` of API 23 |
| Target SDK 34, service type `connectedDevice` | Debian's framework resources lack `specialUse` |

The test under QEMU compares a trace with the policy instead of enforcing it, because a filter would see QEMU's own calls. It covers only the paths that the test takes.

## The check of release 0.5.0

The node had changed to mimalloc, and a device had begun to disable transparent huge pages. Neither had been built for arm64.
Each row is one run of `android/build-apk` and `android/test-node`, on 32 cores with a load average above 100, with 6 build jobs.

| Node | Build | `android/test-node` |
|---|---|---|
| 2f4ed7fb | 12 minutes, with the tools' installation | Timeout at "the invitation alerts" |
| The same, with the test of 3c7e4c04 | | Passed in 41 s |
| 3c7e4c04, which also shortens the allocator's purge delay | 4 minutes, incremental | Passed in 42 s |

The APK has 13.1 MB, and its node 33.0 MB when unpacked. Both passing runs traced 64 distinct system calls, all of which Android allows.

The timeout was a stale test, not the allocator. Since 209bf6f7 a stranger's invitation raises no alert, and the test's two users were strangers.
The invitee now follows the inviter first, and the assertions are unchanged.

- QEMU answers `prctl(PR_SET_THP_DISABLE)` with `EINVAL`, which the node ignores. The test therefore covers only that call's failure.
- mimalloc's source also has `mseal` and `mbind`, which `system-calls.txt` lacks. Neither was traced. `mseal` needs the crate's secure features, so repeat the test before enabling one.
