# A bundle omitted a departure

**Status:** fixed.

**Found by** an independent check of the clients at 7a91121, by a model that wrote none of the code.

**Symptom.** An admin left without a link and exchanged bundles. It stayed the only admin on the member's roster.

**Cause.** A departure was appended only in a control session.

**Fix.** An export appends the pending departures of its groups first. For a user with several devices, it starts the wait for the settings, and an export after that wait has the departure. A device that was restored since its start appends none, because it may lack its own operations.

**Test.** `tests/reproductions/fixed/bundle_omits_departure.py`.
