# What a recovered device keeps, and which settings it takes

## Problem

Two rules of a recovery rested on time, and both failed.

- The keyring key stayed in the store for 24 hours of running time, which can be months in a browser. A copy of the store read all later
  settings and epoch secrets, although its device was revoked.
- If a device was revoked before its keyring had arrived, its own timestamps decided which settings applied. A thief who set the clock back could
  unfollow and leave groups, and a fast clock made the owner's follows late.

## Keys

| Option | Result |
|---|---|
| A key per primary | Built earlier. A recovery from an outdated root lost the settings of a primary that it had not heard of. |
| A shorter lifetime in the store | Not built. Any lifetime is too long for a copy and too short for a lost phone that reconnects. |
| Only in memory from the start | Not built. A recovery through a follower gets no keyring, so each such recovery would need the phrase twice. |
| In the store until the first keyring sync, then in memory (chosen) | A copy from before that sync stays exposed. What arrives after a restart needs the phrase again. |

The keys of retired and revoked devices stay in the store. Nothing new is sealed to them, and they open what waits on mirrors, so the usual
sequence of recovering, revoking and restarting never asks again.

A request for the phrase must be true, or users learn to ignore it. It is derived from two inputs:

- A keyring log whose last settings did not open. An earlier unopened entry does not count, because a live device repeats its settings for a new one.
  An entry with one recipient is a device's own key, and does not count either.
- A key package for the user that no held key opens, while one of its secrets is missing. The first attempt asked only while a group was `joining`.
  That missed the case: a mirror admits the device, which then is a member that can read nothing. The package is now stored, so the phrase also works offline.

## Settings

| Rule beyond the relay's prefix | Result |
|---|---|
| Timestamps decide | The two failures above |
| Everything is late | Built twice. A recovery through a lagging relay restores nothing by itself. |
| Additions apply, and everything is listed (chosen) | A thief can add a follow, a block or a membership until the first sync. The user sees the follows and blocks in the review and can undo them. |

An addition with a nearly saturated version is not applied, because no later change could replace it.

## Backups

A backup of a device whose phrase was unconfirmed held that phrase, which no revocation disables. Refusing such a backup would have stopped the scheduled
backups of relays, whose operators seldom confirm a phrase, and a warning alone leaves the phrase on the medium. The copy is therefore edited before it is marked
complete. The cost: a user who never wrote the phrase down and restores the backup keeps the account but has no phrase, so the command warns while it is unconfirmed.

## A phrase of no account

Such a phrase cannot be told from one whose relay is not added yet, or whose every copy is lost, and the last two must be able to write. The recovery therefore
still completes, and `is_account_missing` reports that no other device of the user is known. It ends when the account arrives, or when the user sets a name.
