# An invitee with a repeated invitation was never told that its addition was void

**Status:** fixed.

**Found by** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom.** The inviter left and was concurrently excluded. The invitee stayed `joining` beside online admins.

**Cause.** A `Listed` invitation does not name the inviter, so the invitee could not connect the notice with itself. It has no roster, so it knew no admin whose word counts.

**Fix.** The signer of that invitation proves its identity in the session, and its refusal counts. While that user is offline the invitee stays `joining`, because it can verify nobody else.

**Test.** `signer_of_a_repeated_invitation_reports_a_void_addition`.
