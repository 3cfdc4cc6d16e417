# An offline second device delays departures by a day

**Status:** fixed for a user without a relay whose other devices have not administered the group, and no wall clock is used. Open in the other cases, for which no complete fix exists.

**Found by** an independent check of the fixes to devices and rosters at 3757611, by a model that wrote none of the code.

**Symptom.** Without a relay and with the user's other device off, an admin's departure and a decline reach no member for 24 hours. A new invite code is refused meanwhile.

**Cause.** A regression from the fixes of `stale_departure_expels_members` and `stale_decline_leaves_group`: both wait for a sync of the user's settings.

**Fix.** The timeout counts running time, from the first contact with a member. It is 10 s, unless the device has used a relay, which will show what the other
devices did, or another live device has used the user's rights in the group. Then it stays 24 hours. An invite code withdraws a decline that still waits.
A device appends `ConfirmDevice` when it joins, so a member's operations show the acceptance to a device that declines.

Cost: that operation, once per user with several devices. For such a user without a relay, the first additions by another device that neither the leaver nor its
member has heard of now wait for an admin after 10 s, and an acceptance that this member lacks loses to the decline. A device that seldom runs needs longer than a day for 24 hours.

**Why the rest stays open.** Take three histories: the absent device does nothing; it added a member before the departure; it adds one afterwards. The leaver and
its member see the same in all three. Without a clock, the last two also yield the same operations. A departure that is delivered at once therefore either voids
both additions, which is [stale_departure_expels_members](stale_departure_expels_members.md), or accepts both, so that a leaver's offline device could give anyone the keys at any later time.
Waiting is the only other choice, and it is kept where the second history is likely.

**Test.** `crates/shardfeed-node/tests/node/groups/departure_waits.rs`; `tests/reproductions/fixed/offline_second_device_delays_departures.py`.
`admin_delivers_its_departure_while_its_relay_and_other_device_are_unreachable` in that module is expected to fail.
