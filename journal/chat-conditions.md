# What a chat says about itself

Each of these was a state that the node knew and the chat did not show. The tests are in `crates/shardfeed-node/tests/node/groups/chats/conditions.rs`.

## A hidden member, and a blocked partner

A hidden member's write was confirmed and then shown to nobody, including herself. A user who had blocked a partner kept writing, while the replies were hidden.

Showing her own messages to her alone would make her believe that others read them. Accepting the write with a warning would still give a bot
status 200 for a message that nobody gets. One function now decides both `can_post` and the write, and the group names the cause. A message that she wrote before the
hiding reached her is kept, and appears when she is shown again. A single hidden message leaves a line in its author's chat only.

## A mirror that stops

A receipt does not name its sender, so the departure of a mirror discards all of them. A message that had been answered then said "Only on this device".

| Option | Why not |
|---|---|
| Take a later message of a member as a receipt | A logical clock also follows the wall clock, so it proves nothing |
| Name in each message the heads that its author held | Costs bytes in every message, and a new entry format |
| Keep `stored_elsewhere` | False if the mirror had the only copy |
| A third state, `is_receipt_withdrawn` | Chosen. It costs one position per topic, and its label is true in both cases. |

An invitation is sealed before a mirror has answered. The inviter therefore seals it again whenever the serving mirrors differ from those that it names.

## A missing key

`waiting_for` looked only at the epochs that the device knew, and a former member's last epoch may be unknown. The node now records each log that ends at a
message that no key opens. That reason comes after `delivery`, because the key may never arrive, and any member can write such a message.

## Events for names

A name comes from a public profile, another group or a notice. Finding a user's groups would load every roster at each new profile. The node instead remembers the names that
a list of members has returned since its start, and compares those.

## Likes on two devices

Two devices that like a post without contact publish two entries, and a tombstone names one. The device that withdraws a like now deletes all equal ones, also those
that arrive later with an earlier logical clock. Letting a concurrent like win would need no clock, but the post would be liked again after the user's last action. A like follows the clock of every
withdrawal that its device has received, so a slow clock matters only between devices without contact. The tests are in `crates/shardfeed-node/tests/node/social/likes.rs`.
