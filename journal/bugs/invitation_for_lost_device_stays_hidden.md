# An invitation for a lost device stayed hidden

**Status:** fixed.

**Symptom.** Someone who had not heard of a recovery invited the user, and went offline. The recovered device, which had restarted, showed neither the invitation nor a request for the phrase.

**Cause.** The envelope was sealed only to the lost device, whose key is [only in memory](../../docs/protocol/devices.md#recovered-keys). `needs_recovery_phrase` covered only settings and key packages.

**Fix.** It also covers an invitation that no held key opens, while the key of a replaced, retired or revoked device is missing. An envelope does not name its recipients, so anyone can cause that request.
That ends once the user has confirmed the former primary, or has revoked it and entered the phrase, which stores its key.

**Test.** `invitation_that_is_sealed_only_to_the_lost_device_needs_the_phrase`.
