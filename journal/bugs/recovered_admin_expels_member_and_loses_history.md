# A recovered admin expelled a member and got no history

**Status:** fixed.

**Found by** an independent check of the fixes for devices at b5a60e6, by a model that wrote none of the code.

**Symptom.** An admin excluded its only member, added another away from the relay, and lost its phone. The recovered device joined through the excluded member and posted. The real member became `excluded`, and no message arrived.

**Cause.** A regression of db6e077, which trusted an outdated statement in the keyring that the user was the only member.

**Fix.** That rule is undone, which reopens [recovered_admin_never_joins](recovered_admin_never_joins.md). A group that waits loses nothing.

**Test.** `tests/reproductions/fixed/recovered_admin_expels_member_and_loses_history.py`.
