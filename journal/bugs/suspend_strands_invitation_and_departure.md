# A suspension stranded an invitation, a departure or a notice

**Status:** fixed.

**Found by:** an independent check of the clients at 7a91121, by a model that wrote none of the code.

**Symptom:** after an invitation, a departure or a follow on a link with a round trip of 300 ms, `suspend` closed the links within 0.3 s. Nothing arrived until
the app ran again.

**Cause:** it waited only for unconfirmed entries, files and queued bytes. An envelope needs the recipient's root and then a sync of the inbox, and a departure
is appended only in the session that delivers it.

**Fix:** it also waits for those syncs, for the receipts of notices, and until a member has confirmed each departure. Cost: a suspension takes its whole timeout
while a departure reaches no member, and can do so while an invitation is unanswered and no relay is connected.

**Test:** `groups::suspension::suspend_delivers_an_invitation_a_follow_notice_and_a_departure`.
