# A handed-over key is sealed only to a member that has left

**Status:** fixed.

**Found by** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom.** An admin hands its last message over to a mirror and deletes it. The only member with an envelope has meanwhile invited a newcomer and left elsewhere.
The newcomer cannot open the message unless it is online during one of the admin's removal checks. A leaver whose roster lacks every remaining member
could not finish a handover through a mirror either.

**Cause.** A former member answered a request for secrets only in a session with a member. It could not seal them on the mirror's word, because its roster lacks the newcomer.

**Fix.** A mirror keeps the certificate and the signed invitation from the `Hello` of each device that lacks a secret. It shows them to a former member in `Requesters`.
That one follows the invitations to a member on its own roster, and answers with a key package, which the mirror stores beside the others and counts in a handover.

The mirror sends neither membership entries nor the second leaver's envelope, because a removed party must get no entry and no key. The message therefore stays unreadable
if no holder of the secret reaches the mirror after the request and within its 14 removal checks, about six days online.

**Cost.** Two appended control messages. A former member that runs 5727263 fails its sessions with the mirror while such a request is open. A leaver learns who asks for its
secret, and an excluded user does if no member has an envelope. A mirror keeps one record for each device that has lacked a secret.

**Test.** `former_member_supplies_a_key_through_a_mirror_to_a_newcomer_that_its_roster_lacks` and `tests/reproductions/fixed/handover_key_is_sealed_only_to_leavers.py`.
