# A revoked device's deletions

## Problem

A deletion that races with its device's revocation erases its target on some peers and not on others. No peer can tell the owner's from a thief's.
Release 0.4.0 made members agree once the user had left or was excluded: whoever still held the text restored it on the others. That published
a deleted text again (`departure_republishes_deleted_message`). The rule needed a store marker, two handover messages and a leaver that retained its copy, and
three further bugs came from those.

The review also had no harmless answer. Keep erased the post, and Undo published it again without its likes and replies.

## Options after the user is gone

| Option | Result |
|---|---|
| Apply the deletion everywhere | Built earlier. A thief erased six messages when their author was excluded. |
| Restore the target everywhere | Release 0.4.0. The owner's deletion was undone without a request. |
| Change nothing, and ask before leaving (chosen) | Members can differ on that text. An excluded user can still end that by handing over a tombstone. |

The choice deleted `void_deletions.rs`, `erasures.rs` and `restorations.rs`. The marker's variant stays as `Obsolete`, because a rebuild reads the stores of 0.4.0.

The simulation now allows one difference: on a message that a revoked device of its author deleted, if that user was removed and no device of it is a member.

## Ignoring a deletion

The decision is a register with the tombstone's id, so it reaches all of the user's devices and changes nothing on any peer. The app calls it Undo, because
that is what a user who still sees the post expects. The API's `delete` keeps its meaning.

A cut-off is a prefix, so keeping a later post of the same log would apply the ignored deletion. Refusing that would leave no way to keep both, and a cut-off with
exceptions needs a new signed format. Such a post is therefore published under a new id. Few peers have shown it, so little is lost.
