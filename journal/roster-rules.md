# Roster rules of operation version 3

Builds with different rules split a group, so these came with wire version 6.

## A cut-off needs its hash

Only a cut-off's sequence counted. An admin that left with the sequence 2^64 - 1 added and excluded members for ever.

| Option | Outcome |
|---|---|
| Cover only the removal's ancestors | Rejected by argument. A device that leaves while it lacks its sibling's announced operations would void them for good. |
| Also cover a log up to the entry that the hash names, once that entry is held | Chosen. The hash chain fixes every earlier entry at the time of the removal. |
| Apply it only to version 3 | Rejected, because a modified client chooses its version. |

The named entry may be an annotation, which is no operation, so the graph records those too. The cost is that operations before an announced head are void
until the head itself arrives. That is the only way in which the rules change a stored roster of honest clients.

## An invitation makes a suspension final

A junior admin invited a suspended senior one again and excluded it. A lifting by an admin that lacked that exclusion restored the first admission.

| Option | Outcome |
|---|---|
| Refuse the lifting on the device | Released in 0.4.0. It does not help a lifter that lacks the exclusion. |
| Keep each cut exclusion that any valid invitation follows | Prototyped. It misses an exclusion by the removed admin's appointee, which no cut-off names. By reading, it also revives a lifted suspension when the user later leaves and is invited again. |
| Compute the suspensions without any lifting, and keep those that an invitation follows which follows no lifting | Chosen. A recorded invitation counts only while the inviter's own addition is missing. |

A removed admin and a junior one can now together end a senior admin's admission. They could already keep it suspended, and an invitation repairs both.
Liftings of versions 1 and 2 restore everything as before: 1,000 random histories of each version give the rosters of the release that wrote it.

## What the properties found

Two properties passed with 256 cases and failed with 1,500.

| Property | Cause | Fix |
|---|---|---|
| Any member can start a safe epoch | An admin excluded a member although it knew of its own late demotion or suspension. The exclusion had no effect, but its cut-offs still voided all that the member did afterwards. | Such a removal cuts operations of version 3 only once it is valid with the late restrictions in force. |
| A user that a roster lost holds no safe epoch | The test was wrong. An admin that invites the user again gives it every key, and a view that lacks the invitation cannot know. | The test allows a key only from a view whose further operations put the user on the roster again. |

A run with 50,000 cases found the suspension in the first row, and case 25,038 of `merging_views_readmits_no_excluded_member`: a member without rights signs
an exclusion, a concurrent appointment happens to precede it in replay order, and a concurrent demotion then voids it. Only a modified client signs one.

| Option | Outcome |
|---|---|
| Keep it as a suspension | Rejected. It has authority neither in its own past nor in the merged order, so only the order of arrival would distinguish it from any other forged exclusion. |
| Void each version 3 exclusion that lacks authority in its own past | Rejected. A modified client chooses its version, and gains nothing that the appointment did not give it. |
| The test was wrong | Chosen. The property covers each membership whose exclusion took effect in its author's view, and every other one unless a demotion names its signer or one of that signer's appointers (50,000 cases pass). |

`exclusion_without_authority_in_its_past_is_void_after_a_concurrent_demotion` has the case, and the same steps with authority, in which the exclusion stays.

Case 35,289 then showed a fault of the rules. A junior admin signed an exclusion of a senior one, who ignored it and excluded a member. A concurrent demotion made the
first exclusion valid, and the second counted as informed of it, so the member returned. An operation of version 3 now follows a removal only if that had authority
in its own past or in the operation's. That gives a modified client nothing, because it can omit the removal from its predecessors
(`exclusion_after_a_removal_without_authority_becomes_a_suspension`).
