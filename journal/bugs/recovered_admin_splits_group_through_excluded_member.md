# A recovered admin split its group by joining through an excluded member

**Status:** fixed.

**Found by** an independent check of the fixes to groups and devices at d3eb3b1, by a model that wrote none of the code.

**Symptom.** The excluded user came online before a member that it had never heard of. The recovered device joined through it, and never exchanged a message with that member.

**Cause.** A regression of cea36de, which took the excluded user's roster as complete. The lost device's cut-offs from that roster voided its later additions.

**Fix.** That change is undone, which reopens [recovered_admin_never_joins](recovered_admin_never_joins.md). A group that waits loses nothing.

**Test.** `recovered_admin_waits_for_a_member_that_the_excluded_one_lacks`.
