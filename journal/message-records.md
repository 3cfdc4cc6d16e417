# Edits, reactions, votes and announcements

The menu of another member's message had one command, Copy. Everything that members asked for refers to a message and changes later: an edit, a reaction, a vote,
a row of a sign-up list, a pin, a confirmation. Each must work offline, converge across a user's devices, and obey removals. [Records](../docs/protocol/records.md) is the result.

## What carries a change

| Option | Result |
|---|---|
| A content entry with a type, like a public like | The store lists, counts and pushes content without a key. Unread counts, pages, previews, the late review and a mirror's Web Push would each have to decrypt and skip these, and a mirror cannot. Where only admins post, a member's confirmation would cut its log off. |
| An operation of the membership log | Mirrors read those, and each one recomputes the roster |
| **An annotation in the message log** | Chosen. Names already use that kind, which has no order time, so nothing lists, counts or pushes it. It is sealed, replicated and cut off like a message. |

Only the last was built. Its cost: a mirror sees that an entry is an annotation, and a bot that follows `GET /entries` must read a message again to see its changes.

A quote, a mention, a poll and a list do not change, so they are fields of the message. A quote holds only an id, which is why a deletion removes its text.

## How a page finds them

| Option | Result |
|---|---|
| The relations of the term index, as for likes | It lags by up to ten minutes, and each vote would be read and decrypted for each page |
| Every record as a row, checked against its log on reading | One lookup of a log and its certificate per voter, and a member who changes a vote 100,000 times slows every reader |
| **One row per register and log, of effective records only** | Chosen. A page reads two key ranges per message, and a third for a poll or list. |

The index is written where each arriving entry was already decrypted to test its key, so a catch-up decrypts nothing twice. It pays one lookup of the log's limit per changed log.
When a limit falls, the rows beyond it are deleted and the log's annotations are read again. A rebuild does that for all logs. The text of an edit is not in the index.

`measure_the_calls_of_a_large_chat` builds a chat of 101,002 messages on the simulated network. Each of 1,000 members joins, votes, confirms the announcement, reacts twice and
quotes; the admin writes the rest. These are 41 calls on the admin's in-memory store, in the test profile, on a 32-core machine with a load above 100:

| Call | Median, ms | Maximum, ms |
|---|--:|--:|
| A page of 30 plain messages | 0.7 | 1.3 |
| A page with the poll, the announcement with 1,000 reactions, and 28 quotes | 10.0 | 12.1 |
| `get_announcement` | 6.1 | 6.8 |
| `get_chat` | 5.8 | 6.3 |
| `list_group_events` | 5.3 | 8.3 |
| `list_responses` of the poll | 7.0 | 8.6 |

The target for a page was 20 ms. Opening a chat makes four of these calls, whose medians add up to 18 ms with the first page and 27 ms with the second. The cost grows with the
responses on the page, so 30 messages with 1,000 reactions each would miss the target; a stored count per message would be the next step. A store on disk was not measured.

## Decisions

- **A revoked device's late records never count.** Its late messages stay where they were shown, with a label. A thief's edit would replace words that the user did write.
- **A pin's version is also its date for a demotion.** Counting only present admins' pins would bring back an announcement that a demoted admin had replaced. Counting all
  former admins' would let one pin for ever with the highest version.
- **A confirmation names the edit that it confirms.** Otherwise "meet at 8" could become "meet at 9" under 200 confirmations.
- **A recall is a record beside the tombstone.** An erased entry has lost its clock, so nothing else could position the line. A plain deletion still leaves no line.
- **The mark for a mention comes from the feed of alerts.** Finding mentions in the node's list of chats would decompress up to 999 messages per chat and call.
- **A stranger is someone without a log in any joined chat.** That is one indexed query per chat. The list of fellow members loads every roster.
- **CSV cells get an apostrophe after any separator, not only at their start.** A spreadsheet that expects semicolons ignores the quotes of a file with commas.

## What failed

An edit first erased the previous one, which left one edit per log to delete. A stolen device could then erase a valid edit on the members that it reached, and the review of late
deletions could not restore it. Edits now stay until their message is deleted, and undoing a thief's deletion publishes the edit again with the message.

Four wrong answers had one shape: a result was decided once, on arrival.

| Symptom | Now |
|---|---|
| A vote that its author erased stayed counted where it had been indexed | A log that loses an entry drops the rows of erased records, and is indexed again |
| A reaction moved a chat with unread messages up | Only an arriving message sets the time of arrival |
| An alert kept the original text of an edited message | The version of the edit is part of what the alert shows, so an edit corrects it |
| Keeping an excluded member's late message also applied the unlisted edits before it, and that member's own devices showed all of its late records | The cut-off of the exclusion limits records, as that of a revocation does |

## In the simulation

Two steps in five are followed by a poll, an edit, a reaction, a vote, a pin or a nickname. They have their own random generator, so they replace no other step. After healing, the members that
were never removed must agree on the announcement and the nicknames, and on the text and the responses of each message.
