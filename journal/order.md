# Order under wrong clocks

## Problem

Entries were ordered by their logical clock, limited to the arrival time. With one clock 120 s ahead, a newcomer listed every answer above its question, and one
message dated a year ahead pinned all of its author's later ones. The options below were compared by argument; the chosen ones have tests.

## Chats

The order is the signed logical clock, then the log id and the sequence. That is causal and equal everywhere. What remains is the clock that a writer chooses after a message from the future.

| Option | Outcome |
|---|---|
| The latest clock plus one | For a year, concurrent messages interleave by their number and not by their time. |
| Add the time since the latest message's timestamp | A phone whose clock is unset adds decades with each exchange, until the clock overflows. |
| Add the time since this device received it | It needs state that survives restarts and corrections of the local clock. |
| The wall clock plus the fewest periods of 2^32 ms that pass the latest clock | Chosen. It has no state, and all correct clocks agree on the offset. The clock lasts for two million jumps. |

A jump puts unseen concurrent messages before it, and costs 5 bytes an entry from then on. A lag of up to 26 hours, or an unset clock, therefore counts up instead.

Rows of store version 1 keep their order. Sorting them again would have moved answers above questions on the devices that had it right.

## Public entries

No signed value relates two authors' posts, so the limit at the arrival time stays. It used to be final: a reader whose clock was a year behind buried everything that
arrived meanwhile. A log with an entry more than 10 minutes from its signed time is now marked, and sorted again after the clock jumps or the log grows.
Logs that a fast local clock put in the future were at first found on the page that showed them. The history checker then saw an oldest-first list omit 14 posts,
which moved behind its cursor between two pages. One scan of the log rows, after a start or after the clock is set back, now precedes the first page.

A post whose author's clock was behind stays at its signed time. A reader cannot tell it from a delayed one.
