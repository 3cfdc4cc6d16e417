# A declined invitation became a membership

**Status:** fixed.

**Found by** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom.** An invitee declined while only an excluded member was online. Its device cancelled the decline, joined and announced its name.

**Cause.** The device rolled back the excluded member's operations, so its roster stayed empty. An empty roster hides every log, and `is_departure_void` took that for a revocation's cut-off.

**Fix.** A departure counts as cut only on a roster that has the user's addition, and no verdict ends a decline. Only an acceptance does.

**Test.** `decline_that_first_reaches_an_excluded_member_stays_in_force` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`.
