# Profile edits on several devices

## Problem

The newest profile entry replaced all others. A name that was saved on a device which had not synced erased the About text for everyone.

## Options

They were compared by argument, and only the last was built.

| Option | Effect |
|---|---|
| Refuse an edit before the first sync | Every write must work offline, and two synced devices have the same race. |
| One entry per field, merged by readers | Programs that read the newest `profile` entry would get half a profile. |
| The writer remembers its changed fields | It cannot tell whether another device's later entry changed the same field or only copied it. |
| Each entry has all known fields and their times of change, and the user's devices merge (chosen) | Readers are unchanged. Followers see the unmerged profile for one round trip. |

A `profile` entry that a program publishes itself has no such times. It still deletes the profiles that its device holds, so a field that it omits
disappears, as before. A field that the device has never seen survives.
