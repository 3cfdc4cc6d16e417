# A user who was invited again could not join through a member that lacked its exclusion

**Status:** fixed.

**Found by** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom.** It stayed `joining` until the admin returned.

**Cause.** A member records an invitation only after the end of the previous admission, and a device passed its notice on only in the state `Excluded`.

**Fix.** A joiner that a peer accepts in the ended admission appends the notice to its log of that admission. The peer applies the exclusion, and then checks the invitation as usual. The notice of a departure is not passed on, because a second departure can void operations.

**Test.** `excluded_user_rejoins_through_a_member_that_lacks_the_exclusion`.
