# Fuzzing

## Design

Random bytes stop at the first header, so the stateful targets start from recorded exchanges between the real
state machines. Their generators are seeded, so a recorded Noise handshake replays. Stores are rolled back
after each input instead of being rebuilt.

All runs used libFuzzer through cargo-fuzz 0.13.2, with debug assertions and overflow checks, without a
sanitizer, at optimisation level 1. Each process ran for 600 s.

## Round 1, at about d2ce795

Twenty processes shared 8 AMD EPYC cores, so each had about 4 minutes of processor time. Nothing was found.

| Target | Inputs | Edges | Target | Inputs | Edges |
|---|---|---|---|---|---|
| `batch` | 1,369,711 | 6,240 | `link_handshake` | 319,871 | 1,005 |
| `bundle` | 1,425,609 | 5,743 | `operation` | 1,217,386 | 3,267 |
| `code` | 1,707,032 | 2,103 | `peer_address` | 6,975,652 | 289 |
| `content` | 63,333 | 6,766 | `proof` | 5,358,401 | 1,589 |
| `cursor` | 901,709 | 2,463 | `router` | 260,267 | 6,915 |
| `entry` | 5,141,598 | 1,338 | `scenario` | 2,900,564 | 4,799 |
| `envelope` | 1,073,054 | 2,167 | `search` | 628,198 | 2,075 |
| `file_block` | 4,779,420 | 178 | `service` | 224,795 | 9,872 |
| `file_route` | 2,170,546 | 794 | `session` | 219,977 | 11,726 |
| `link_frame` | 91,387 | 1,038 | `summary` | 1,103,841 | 1,000 |

It had two blind spots. A mutated record fails its signature check, although anyone can make an identity and sign
anything; and an accepted scenario was never used. The `author` and `plan` targets cover them. libFuzzer also never
let the slow targets' inputs grow beyond the largest seed in the first 5 minutes, so later runs pass `-len_control=0`.

## Rounds 2 and 3

Round 2 ran at 7786b0f with one core per process and continued the corpus of round 1. Round 3 ran at about 2e02f00 on a loaded
machine, after the router and session had been tuned.

| Target | Round 2 inputs | Edges | Round 3 inputs | Edges |
|---|---|---|---|---|
| `author` | 53,838 and 55,270 | 8,455 | 72,788 | 8,426 |
| `router` | 430,823 and 453,947 | 7,559 | 763,583 | 7,752 |
| `session` | 810,748 and 884,371 | 12,403 | 940,189 | 12,039 |
| `service` | 762,736 | 10,090 | | |
| `plan` | Panic after about 7,000 | | 194,307 | 5,705 |

## Findings

- A scenario with no running device and a `corrupt_peer` event sampled an empty range. Such a scenario is now refused
  (`scenario_without_a_running_device_is_refused`).
- `plan` also timed out on overlapping bursts, whose multipliers multiply. Those plans are valid and merely large, so the
  target now fixes the multiplier at 1.5.

`author` and `content` manage only about 100 inputs a second, so their clean runs say the least.

## Short round at 70c6968

`scripts/fuzz 30` ran all 23 targets for 30 s each, from new seed corpora, five at a time on 5 cores that other checks shared. Nothing was found.
Inputs were not counted. So short a round shows little more than that every target builds and accepts its seeds.
