# A restarted group refuses the history of a retired device

**Status:** fixed.

**Found by:** an independent check of the last batch of fixes at c5d5635, by a model that wrote none of the code.

**Symptom:** A switched-off tablet is retired, and its user's phone is lost and recovered. If that phone had revoked any device, or is revoked, a restarted one-member group or unanswered chat gets none of its history from the tablet. The tablet keeps it.

**Cause:** The fix of [restarted_group_admits_device_retired_by_thief](restarted_group_admits_device_retired_by_thief.md) makes such a device wait for cut-offs, which no later operation names. It takes back part of the fix of [restart_strands_messages_of_retired_device](restart_strands_messages_of_retired_device.md).

**Earlier attempt.** None was tried. That fix stays: without it a thief's accomplice reads new messages, and at 0fe6f77 this history was stranded too.

**Fix.** A revocation confirms every retired device, and the present primary names all missing cut-offs. If the lost phone is revoked, so is the tablet; its history is then listed as late after the user's first write, or at once in a direct conversation. See [device-trust.md](../device-trust.md).

**Test.** `tests/reproductions/fixed/restart_refuses_history_of_retired_device.py`.
