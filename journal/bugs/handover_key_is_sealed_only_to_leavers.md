# A handed-over key is sealed only to a member that has left

**Status:** open. No fix was built.

**Found by** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom.** An admin hands its last message over to a mirror and deletes it. The only member with an envelope has meanwhile invited a newcomer and left elsewhere.
The newcomer cannot open the message unless it is online during one of the admin's removal checks.

**Cause.** A mirror confirms once one remaining member can open the packages. A former member answers a request for secrets only in a session with a member.

**Fix.** None yet. The former member could seal a package when the mirror sends `SecretsNeeded`, but its roster lacks the newcomer, and it must not seal to a device on the
mirror's word alone. The mirror would have to show the newcomer's signed invitation, which it does not store.

**Test.** `tests/reproductions/open/handover_key_is_sealed_only_to_leavers.py` is expected to fail.
