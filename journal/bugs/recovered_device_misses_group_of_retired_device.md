# A recovered device misses a group that a retired device created

**Status:** fixed.

**Found by** simulation seed 41009788 at cd641b12, in the check `roster`.

**Steps.** A device creates a group while it is cut off. The user recovers on another device, and the former primary retires the first device without knowing of the recovery.
The recovered device is then restored from a backup.

**Symptom.** 60 s after the network has healed, the former primary has the group and the recovered device does not.

**Cause.** The creator sealed its keyring entry to the former primary and the phrase. The recovered device had restarted, so it no longer had the keyring key. A live writer
repeats its settings for a new device, but this one was retired. The former primary opened the entry and left the repetition to the primary, which could not read it.

**Fix.** Any device repeats the settings of an entry that is not sealed to the primary.

**Test.** The lab's script of this name.
