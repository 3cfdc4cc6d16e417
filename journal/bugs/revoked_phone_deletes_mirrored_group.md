# A revoked phone made a mirror delete a group

**Found by:** an independent check of open leads at fc745e9, by a model that wrote none of the code.

**Symptom:** A stolen phone left as the last member. The revocation voided that, but the mirror had deleted the only copy.

**Cause:** A mirror deleted a group 20 s after the last departure.

**Fix:** If one of the last two leavers has other devices in the group, the mirror waits until one of them reports the departure.
Cost: it keeps the group while they stay offline. A thief who has the user's only device in the group is not covered.

**Test:** `mirror_keeps_an_emptied_group_while_a_revocation_can_void_the_departure` and
`only_the_mirror_purges_unasked_after_the_last_member_deletes_the_chat`.
