# An invitation that arrived before the end of the earlier admission was ignored

**Status:** fixed.

**Found by:** an independent check of groups, by a model that wrote none of the code, as a lead.

**Symptom:** An offline user was excluded and invited again. Its device got the envelope first, and then stayed `excluded` while the inviter was offline.
A device that had missed its user's departure stayed `left` in the same way.

**Cause:** A member follows the roster and ignores envelopes, and nothing opened them again.

**Fix:** The device marks the group, and opens the inbox's invitations to it again once another device has ended the admission. Its own departure
does not, because a former member could then cancel that departure with an invitation that it sent in advance.

**Test:** `envelope_that_precedes_the_exclusion_notice_invites` and `envelope_that_precedes_the_departure_of_another_device_invites`;
`departure_dismisses_an_envelope_that_precedes_the_exclusion_notice` guards the exception. `device_that_missed_a_departure_accepts_no_later_invitation`
expected `left` of a device that held the new invitation, and now expects `invited`.
