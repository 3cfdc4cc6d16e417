# A revoked device suspended a member through its invitee

**Status:** fixed.

**Found by** the [trial of removal](../removal-trial.md) on real processes.

**Symptom.** After its revocation had reached every member, an admin's unmodified device excluded a member and invited another account. That account joined through it
and connected to the members. The member was then suspended.

**Cause.** Members refuse a revoked device's operations from that device, but kept any small batch of a non-member that showed a new void addition. An exclusion, a demotion
or a hiding in that batch stays in force beyond the cut-off.

**Fix.** The batches of a sender that is on the roster neither before nor afterwards are rolled back if they hold a new restriction by a device that the roster shows as revoked or suspended.
The invitee is still listed as `unconfirmed`, from its invitation. A mirror that the device added has none, and is then not listed.

A second trial found the same with one more step: the device appointed its invitee, which then excluded the member. So if a revoked device has appointed anyone, the rollback also covers a restriction
by a user who was never an admin on the roster. A member ignores such an appointee's removal proof as it does the device's own.

Two senders are exempt, because their batches may be the only copy of honest operations: one that hands over an operation without a cut-off, and any in a group that restarted after a recovery.
If an admin admits the invitee, the restriction arrives with it, as with any member that accepted it before it knew of the revocation.

**Tests.** `party_that_a_revoked_device_added_delivers_none_of_its_restrictions` and `admin_that_a_revoked_device_appointed_delivers_no_exclusion` in `crates/shardfeed-node/tests/node/groups/stale_revocations.rs`.
