# A code that was entered before the notice of an exclusion was forgotten

**Status:** fixed.

**Found by** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom.** The call succeeded, and the user ended as `excluded` until the inviter came online.

**Cause.** `advance_membership` ignores a later admission on a member, and on a joiner with another inviter. Nothing stored the code.

**Fix.** The acceptance goes into the group's register, which `review_later_admission` applies when the present admission ends.

**Test.** `code_that_precedes_the_exclusion_notice_admits`, `code_of_a_second_inviter_admits_a_joiner_that_was_excluded` and `departure_cancels_a_code_that_precedes_the_exclusion_notice`.
