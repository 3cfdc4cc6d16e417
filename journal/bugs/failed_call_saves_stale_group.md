# A failed call left a group anyway

**Found by** seed 215 of the simulation, while the fixes of device removals were checked.

**Symptom.** A device refused to leave a group, and then showed that group as left and deleted its messages.

**Cause.** After the rollback of a failed call, the engine closed the service circuits before it reloaded the application. A control session that had
a refusal pending then saved the group's record from memory, with the change that had been rolled back.

**Fix.** The application gets no `Closed` input while its state is stale. The reload drops those sessions.

**Test.** `failed_call_has_no_effect_whenever_it_interrupts_a_control_session` in `crates/shardfeed-node/tests/node/identity/refused_calls.rs`.
