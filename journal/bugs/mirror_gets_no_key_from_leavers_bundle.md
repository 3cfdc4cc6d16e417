# A mirror got no key from a leaver's bundle

**Status:** fixed.

**Found by:** a model, while it fixed [leaver_bundle_omits_message_key](leaver_bundle_omits_message_key.md).

**Symptom:** a mirror stored the last messages from the bundle, and no member could open them until the leaver connected.

**Cause:** the key packages were authenticated with the key that the leaver draws for the export. The mirror could not open the
epochs' sync keys either.

**Fix:** a leaver also seals the sync keys for mirrors, and authenticates the packages with that of a safe epoch.
The bug returned when an export began to append the departure, after which no epoch is safe. An epoch that was safe before the departures that no
operation follows now counts too. Such a leaver can already give packages in a handover.

**Test:** the script of this name in `tests/reproductions/fixed`.
