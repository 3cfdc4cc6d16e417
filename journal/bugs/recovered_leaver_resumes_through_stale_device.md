# A recovered device undid its user's departure in its own view

**Status:** fixed.

**Found by** the simulation, seed 8104197.

**Symptom.** A user left a group and lost the phone before the second device knew. The recovered phone and that device stayed members in their own view, and started a new generation after each refusal.

**Cause.** A departure counts as lost if its signer's replacement accepts the device. Any device with a certificate of the later delegation passed for that replacement, so each of the two resumed on the other's word.

**Fix.** The primary is itself the replacement, so it takes only the signer's own acceptance as evidence that its user's departure is lost.

**Test.** The simulation script `recovered_leaver_resumes_through_stale_device.ron`.
