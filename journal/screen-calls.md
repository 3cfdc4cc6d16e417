# The calls of a screen on a phone with years of history

## Problem

Every call that a screen makes should take under 20 ms on a phone with 2 million entries. Seven did not.

`benchmarks/history.py screens DIR` ran on the phone of a lab population of 1,200 members with 7,300 entries each: 3.7 million entries, 300 follows and 40 chats of up to 1,001 members,
all unread. The figures are the node's processor time in ms, the median of 15 calls, on a shared 32-core machine at a load average of 100 to 200. Each change affects other rows.

| Call | Before | After | The first call after | Change |
|---|--:|--:|--:|---|
| Chats | 397 | 5.3 | Not faster | A cache of each group's unread count |
| One chat | 17 | 0.9 | 0.9 | The same |
| A thread | 206 | 0.9 | 1.4 | The locations of shown entries |
| A like | 118 | 2.8 | 3.8 | The same |
| A chat's page at its first unread message | 53 | 1.1 | 1.0 | The same |
| A read mark | 47 | 1.3 | 40 | Both, and logs that are read to their head are skipped |
| People | 459 | 14 | 36 | The rosters instead of described members, and no profile query for a user without a topic |
| A chat's 1,001 members | 25 | 18 | 17 | The second of those |
| Its events; 300 labels | 12; 9.5 | 10; 6.2 | 14; 7.0 | |
| Status, notifications, timeline, follows, search, a chat's page, a post, a message | Under 3 | Under 3 | Under 7 | |

## Choices

| Question | Chosen | Others, not built |
|---|---|---|
| When is a cached count outdated? | The store gives each topic a revision, and the cache compares it with all other inputs. A debug build computes each hit again and asserts equality. | At the application's events: one missing event would become a wrong count. A stored counter: a write per message, and a migration. |
| How is an entry found by its id? | The log and sequence of the last 2,048 to 4,096 shown entries, checked on use | An index by id: a random write for each imported entry. The scan reads one row of each chunk of the term index. |

## Missed

- The first list of chats after a start reads every log of every group, about 400 ms while all are unread. A new message costs its own group's share, up to 17 ms.
- The first read mark of a chat with 1,001 unread logs takes 40 ms, and the first search for people, which builds its index, 36 ms.
- An entry that was not shown, such as the parent of a reply, is still found by the scan, newest first. An absent one takes all of it, about 120 ms or more.
