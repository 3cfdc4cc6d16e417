# Bounding memory and time per peer

## Problem

The link, session and router each limited their own resources per link. Reading them together showed:

1. The router's control queue had no bound. A peer that opens circuits and never reads collects resets.
2. Limits multiplied by links. Four incomplete messages hold 1 MiB, and a relay takes 16,384 links.
3. A step handled all waiting input, up to 2 MiB per link, before any commit or reply.
4. One message could name thousands of topic scans: pushes to a full inbox, pulls cancelled by closing
   their slot, or router channels with distinct selections. The request budget charged none of them.
5. With every link slot established, each newcomer was the one closed.
6. Every stored topic stays in the topic cache, and an inbox needs no identity.

## Options

| Option | Result |
|---|---|
| A cap on each queue | Not built. It solves 1 but not 2, and each new queue needs its own cap. |
| A cap on links per address | Not built. A valley behind one NAT is the normal case. |
| One estimate per link, a budget over all links, largest closed first | Chosen for 1 and 2. |
| Charging topics and channels to each link in full | By calculation 4,000 honest links would count as 900 MB. Shared state is counted once. |
| A cost for each frame type | Not built. The store counts the rows it reads, which covers every frame type. |
| Links take turns, and a step stops taking input after 200 ms | Chosen for 3. It is in the driver, because the engine reads no clock. |

5 became eviction from the host with the most links, and 6 a limit on authors.

## Measurements

`cargo test -p shardfeed-cli --test process limits -- --show-output`, dev profile, single runs on a
32-core machine at a load of 40 to 100. An idle node has 20 MiB resident.

| Case | Peak resident memory |
|---|---|
| 500 links with four incomplete messages each, on a device | 158 MiB |
| 12 links with 32,000 channels each, on a device | 114 MiB |
| Unread circuit resets | 121 MiB |
| Advertisements from an unpinned relay | 90 MiB |
| Channels with 1,000 purposes each | 215 MiB |
| 100 peers that pull 5 MB and stop reading | 46 MiB |
| 2,049 pending handshakes | 41 MiB |

With the memory check disabled, the first five tests fail. With the 200 ms limit disabled, an honest post did not
arrive within 40 s of an inbox flood; with it, starting the honest node and syncing took 2.3 s.

The first version checked once per MiB of input. Long selections expand about 100 times in memory, so that
case reached 258 MiB against a limit of 64 MiB. The interval is now 128 KiB plus 256 B per link.

## Unexpected results

- The memory cap aborted a node with 512 idle API connections. `axum::serve` copies a bare `Router` for each
  connection, 1.3 MiB each and 667 MiB in all. It now serves `into_make_service()`.
- The first inbox test passed without testing anything: its pushes advertised the empty state, so the relay
  skipped them. It now also asserts that the inbox is full.

## Files that users write

Variants with other line ends, encodings, letter case and added text: 29 of a configuration, 29 of a scenario and
22 of a recovery phrase. None crashed or was misread. Invalid TOML is rejected with its cause. A phrase with a label or note beside it
was rejected for its word count, and is now accepted where the phrase is unambiguous. Searching for any 12 consecutive words
with a valid checksum was ruled out: the checksum has four bits, so a label such as "phrase" could select another identity.
