# Trial of removal, leaving and the new features on real processes

A model that wrote none of this code used the command line and the HTTP API of unmodified nodes, from `d82c847e` on. They ran on loopback, each behind a proxy that could be cut, on a shared
32-core machine at load averages of up to 92. The trial of removal and leaving ran for 35 minutes, beside the fixes. No screen, browser device, wrong clock or full disk was tried.

## Runs

| Kind | Extent |
|---|---|
| Scripted cases of removal, leaving, files, records and alerts | About 75, with 3 to 8 processes each |
| Scripted cases of communities | 15, and 16 registers |
| Variants of one register: encodings, separators, titles, empty rows | 66. None was misread; 5 were refused with the line or the missing header. |
| Random histories | 40 of 70 steps, with 6 devices and 2 relays, and 24 more after the first fixes |

A random history cuts links, sends `SIGKILL`, writes, attaches, deletes, edits, reacts, votes, leaves, excludes, invites, revokes, retires, restores backups, keeps late messages and replaces the mirror. Then all connect, and every late
entry is kept. Members must show the same messages, edits, reactions, votes and roster; no undeleted message or file may be missing; and no removed party may get a last message.

## Found

| Fault | Result |
|---|---|
| A revoked admin's device suspends a member through its invitee or appointee | [Fixed](bugs/revoked_device_acts_through_its_invitee.md) |
| The file of a kept message is lost or late, in three ways | [Fixed](bugs/late_file_is_lost_or_delayed.md) |
| Keeping an excluded member's message also applies its unlisted edits. After a new invitation, only its own devices show its late edits and votes. | Fixed: see [records](../docs/protocol/records.md#which-record-applies) |
| A register is misread without an error: two members per row, an unclosed quote, padded names, `#N/A`, a signature row, a rounded number | Fixed |

Two random histories ended with a revoked device that shows `waiting_for: delivery`. In the one that was read, it had voted after its revocation, which never takes effect.

## What held

| Area | Cases |
|---|---|
| Leaving | An offline photo of a leaver or of its retired device; a stale device that writes or deletes the chat after a new invitation; a leaver that is restored from a backup; the last admin; both users of a direct chat at once |
| Revocation | Keep, delete and ignore of a late deletion with edits or a file; a revoked device that leaves and deletes the chat; its restored backup reads nothing new; a recovery, a revocation and a restart before Keep |
| Exclusion | Undecided messages outlast the admin's departure and the mirror's replacement; Keep against a restored admin's Dismiss; a former member deletes a late or an earlier message |
| Files | A replaced mirror with the only copy, killed during its handover; three readers of 30 MB with an exclusion and two kills; a prefetched voice note is erased on every node with its message; a forwarded file outlasts its original; no removed party downloads one |
| Messages | A recall during a stale edit leaves no text in timelines, quotes, alerts, search, the announcement or exports; a hidden message cannot be quoted or forwarded; a departed admin's pin stays; invalid votes, notes and reactions are refused |
| Alerts | Concurrent mute and pin on two devices; a mention in a muted chat and its deletion; a revoked device cannot unmute; mute outlasts a recovery |
| Compression | About 470 contents with NUL, byte order marks, direction overrides, rare planes, Tibetan and Uyghur arrive equal, also after a restart |
| Communities | A second use with the office online and offline; approval; withdrawal and a new card with a stale second device; withdrawal after the admin left, recovered or changed devices; a revoked office device's withdrawal |
