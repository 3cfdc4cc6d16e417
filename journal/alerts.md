# The feed of alerts

The app never alerted anyone. The event stream cannot serve: it has no cursor, and a client would have to repeat the rules for mute, blocks, late messages and read marks.

| Option | Why not, or why |
|---|---|
| One row per message, written on import | It adds a decryption and a write to every step of a catch-up, and decides on arrival, before the read marks and the mute of the same catch-up have come |
| No state: each client compares unread counts | A mention in a muted chat with over 999 unread messages changes no count, and a deletion plus an arrival cancel out |
| **A log compacted by chat, derived after the changes pause** | Chosen. A summary and "each once" follow from the structure, and the table is bounded by the number of chats. |

Only the last was built.

An update scans the order of visibility from a saved position in slices of 256 entries, and decrypts only unread messages. That order already omits blocked and undecided
messages, and lists a message that an admin keeps later. The update then checks the newest references of each chat against the present state, which yields withdrawals.
A row holds references and no text, so a deletion has nothing more to erase.

- Whether an alert is new depends on the client's cursor, not on the row. Otherwise a correction that replaced an unseen alert would silence it. For the same reason the list has no pages.
- The cursor has a random feed id and the store's id. A sequence alone would skip alerts after a restore, once the feed had passed the old value again.
- Without a reader the cost is one branch per event, so relays and the lab's devices do no work. With one, a catch-up gets an update every 10 s, so that a complete chat need not wait for the others.
- A row keeps 32 messages and 32 mentions. If all of those are deleted, the alert is withdrawn although older messages may be unread.
- `mentions` is an array of user ids beside the text, so a renaming changes nothing and the node parses no text.
- There is no kind for urgent notices, because the product has none.

## Cost

A device caught up 6,000 messages in 10 groups over loopback, three times with a waiting client and three times without, alternately. It was a debug build on a busy machine, so the table has the process's CPU time.

| Client | During the catch-up | In the next 6 s | Alerts |
|---|--:|--:|---|
| None | 0.08 to 0.10 s | 0.03 s | |
| Waiting | 0.08 to 0.09 s | 0.14 to 0.17 s | One per chat, the last 0.63 to 0.67 s after the catch-up |

A relay with many push subscribers was not measured.

## Desktop

The desktop command uses `notify-rust` with its pure Rust D-Bus client. It is a client of the API and not a part of the daemon, which may run without a desktop session.
