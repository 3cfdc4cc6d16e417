# Mute, pin and archive

With 40 groups and no mute, the badge said 99+ for ever. The settings must reach all of a user's devices and nobody else, and converge in any order.

| Option | Result |
|---|---|
| Local to each device | A user would mute 40 groups three times |
| Entries like read marks, in the own-devices group only | They miss a device that is never online with the writer unless that group has a mirror, and a recovery loses them |
| One register per chat | A pin on the phone would undo a concurrent mute on the laptop |
| **One register per chat and flag** | Chosen. It reuses the merge, the keyring and the rules for revoked devices. A relay sees that some setting changed, as for a follow. |

Only the last was built.

- A direct chat is keyed by the partner's user id. Two users can each create a group for one conversation, and the listed id changes when they merge.
- The version is a hybrid clock that exceeds every version that its writer knew, so a device with an unset clock can still reverse a change. The wall clock only orders concurrent changes.
- Between equal versions the greater encoding wins, and that is "cleared". A stolen device that saturates a version can stop the user from muting one chat, but cannot keep it muted.
- A revoked device's late flags are dropped without a review. One that was applied before the revocation stays, and is visible in the list.
- There is no "mute for 8 hours", which would make a setting's effect depend on each device's clock.
- A new message does not unarchive a chat. Each device would write that change when its own copy of the message arrived, and could undo a later archiving.
