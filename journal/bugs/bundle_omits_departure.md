# A bundle omitted a departure

**Status:** fixed on a store that was never restored, for a user whose other devices are all revoked.

**Found by** an independent check of the clients at 7a91121, by a model that wrote none of the code.

**Symptom.** An admin left without a link and exchanged bundles. It stayed the only admin on the member's roster.

**Cause.** A departure was appended only in a control session.

**Fix.** An export appends the pending departures of its groups first. Doing so on every device was built and undone: [bundle_export_of_leaver_expels_member](bundle_export_of_leaver_expels_member.md).

**Test.** `tests/reproductions/fixed/bundle_omits_departure.py` and `bundle_omits_departure_after_replaced_phone.py` beside it. `tests/reproductions/open/bundle_omits_departure_of_linked_device.py` is expected to fail.
