# Races between membership, devices and faults

About one simulated run in a thousand failed. This page records the failures of the checks other than `delivery`, each with
its cause and the script in `crates/shardfeed-lab/tests/lab/scripts` that failed before the fix.

Most causes have one of three forms:

1. A decision was made once, when a record arrived, and not again when the state that it depended on changed.
2. A duty belonged to one device, which was then lost or replaced.
3. A circuit failed for a reason that its channel's digest does not reflect, so nothing caused a retry in time.
4. A removed device holds a notice and not the operation, so its roster and the members' are functions of different records.

Seeds above 9,000,000,000 come from an uncommitted generator that draws 30% to 70% roster changes and 5% to 30% device changes,
with default limits and no misbehaving peers. From 9,100,000,000 on, it also prefers admins, demotions and stopped nodes.
From 9,200,000,000 on they use the committed generator with
`--faults roster-change,roster-change,roster-change,device-change,device-change,partition,one-way-cut,pause,restart,crash,wipe,restore,fork,full-disk`.

## Faults of the product

| Seeds | Cause | Fix | Script |
|---|---|---|---|
| 1105271 | A device whose linker is revoked counts as not linked and may write, but its logs already had a cut-off at zero. | A device shows what it writes. | `post_before_a_suspension_arrives` |
| 738256, 1117553 | Only the revoking device named cut-offs. If it was wiped or replaced first, members accepted the revoked device's departure while the user's devices refused its notice. | The present primary names them when it gets that notice. | `departure_and_a_replaced_revoker`, `departure_and_a_wiped_revoker` |
| 1104466, 9000005253 | An invitee rejected the proof that its addition was void: it held another revocation of its inviter, or knew the signer as suspended. | It accepts any such refusal from an admin. That replaced a special case for a second exclusion. | `invitee_holds_another_revocation`, `invitee_cannot_verify_its_refusal` |
| 1103179 | A stale roster moved a device back to its earlier admission. The register of the later one had already been merged, and was not applied again. | It applies when the earlier admission ends. | `second_join_through_a_stale_member` |
| 1110873 | A second invitation moved one device to `invited`, and a rollback then lost the exclusion before it. | A device that is still a member accepts it for the others. | `lost_second_invitation` |
| 1105706 | One device applied a keyring entry that a fork then moved to a branch, where no other device read it. | Branches of a keyring are imported. | `departure_on_a_keyring_branch` |
| 2004373, 9000000972 | After a rollback or any revocation, a device repeated another's departure. Its older cut-offs voided that device's invitations. | It repeats only its own, or that of a device which is no longer live. | `departure_seen_by_a_restored_device`, `departure_before_an_unrelated_revocation` |
| 2012370 | A restored device took the notice of its own departure for a pending one, and appended a second that voided its lost invitation. | That notice ends the departure. After a rollback, a device also waits 30 s for it before it repeats one. | `notice_of_an_own_departure` |
| 2014894, 9100000150 | An admin that had missed its demotion refused its exclusion by a junior admin for ever. | A demotion is an attestation, which the notice carries. | `exclusion_after_an_unseen_demotion`, `exclusion_after_the_demoter_left` |
| By reading | The same for a member whose appointment had proved void | An admin that was always senior signs the notice anew. | `exclusion_after_a_void_appointment` |
| 9100000288 | A successor excluded a member and left. The notice listed that departure, so its recipient skipped the successor. | The notice omits it. | `exclusion_by_a_successor_that_left` |
| 2011337 | A device claimed the primary role while the former primary suspended it. No confirmation followed, so rosters kept the suspension and refused its certificates. | A later delegation ends the suspension of its primary. | `suspended_device_becomes_the_primary` |
| 1109208 | `keep_late_entries` wrote before it found that the device was not the primary. Each such rollback restarted the timeout of a recovery. | It checks first, and a reload keeps the timeout. | `refused_calls_during_a_recovery` |
| 9000001107 | A restored primary refused three pairing requests while it lacked its root. The fourth came after more than 50 s. | The issuer's digest changes once it can link. That of a joining device includes its certificate. | `link_code_of_a_restored_primary` |
| 2008737 | A restored primary got its last root entry back only as a head, and could never write the root again. | Entries inside certificates extend the chain. If an entry survives nowhere, the user still has to claim the primary role. | `root_entry_held_only_by_a_follower` |
| 9000000975 | A member had sync keys without secrets. A leaver then gave the mirror their packages, but equal digests caused no session. | A member that lacks a secret has a digest of its own. | `key_package_after_the_sync_keys` |
| 9000001925 | A new device waited for a second admission that was void, although the first was active. | It joins in whichever admission the roster has. | `new_device_with_a_void_admission` |
| 9000002381 | A demoted admin refused the notice of an admin that it had excluded, although that exclusion was only a suspension, which its target can end. | A suspension overrules nothing. | `suspended_admin_excludes_its_remover` |
| 9000004044 | A refused invitee returned only if its inviter was still removed, and not if that removal had ended. | It returns if the accepting peer holds the removal, in force or not. So does an excluded member. | `addition_outlasts_a_suspension` |
| 1101348, 1106048 | A post that was 10 to 12 minutes ahead came within the tolerance, and was then left at, or moved to, its signed time in the future. | A correction puts no entry in the future. | `clock_lead_just_above_the_tolerance`, `post_leaves_the_distant_future` |
| 3003239 | A relay rotated through two partners in step with the forwarder behind its target, so a recovered device always met the same excluded member. | Each pass over the ports has a random order. | `rotations_of_two_forwarders` |
| 3004366 | A restore lost a claim of the primary role and a revocation. A group held the revocation, and its members closed every session. | They send it. The device then reports that it is not linked. | `revocation_held_only_by_a_group` |
| 3005711 | A leaver purged on the receipt of a primary that another device had just replaced and revoked. | If the primary's user has another device in the group, a second device must confirm too. | `handover_to_a_replaced_primary` |
| 3006631 | Of two primaries with one delegation number, the loser had suspended the winner. | The winner confirms itself. The script no longer reaches that race; `primary_ends_its_suspension_by_a_rival_that_lost` does. | `primary_suspended_by_a_losing_rival` |
| 3007106 | An admin refused its suspension because of its own lifting, which that suspension voids. | Only another admin's lifting refutes a notice. | `suspension_voids_the_lifting_by_its_target` |
| 3018802 | Two devices of an inviter left. One had seen only its `Add`, the other only a member's record of the invitation, and each voided the other one. | The record survives a removal that saw the `Add`, if that had authority. Without this condition, a member could plant a void `Add`, become an admin, and have an accomplice record the invitation after its exclusion. | `two_departures_and_two_records_of_an_invitation` |
| 3031330, 3054109 | A wipe or a restore lost a removal after its target had accepted the notice. No operation showed it as void, so the device never returned. | It returns once the signer, or its recovered device, accepts it. | `lost_exclusion_of_an_inviter`, `exclusion_lost_by_a_restore` |
| 3047199 | A restored device got the notice of its own departure, which the members then lost. Its user's other device joined. | It shares the departure. | `departure_lost_by_a_restore_and_a_revocation` |
| 3020595 | A suspended member refused its notice because of a lifting that was void, and that no member had. | A member merges a removed peer's operations before its verdict. An admin signs anew if any of them could overrule the signer. | `exclusion_voids_a_lifting_that_only_its_target_holds` |
| 9200005842 | A notice omitted its signer's void appointment. | It carries that too. An admin signs anew what would not convince itself. | `suspension_by_an_admin_with_a_void_appointment` |
| 3029788 | Two devices of a user that was excluded twice moved each other back to the first admission, whose end neither roster had. | An admission that a notice ended resumes only as a lost removal does. | `excluded_devices_readmit_each_other`, `stale_device_readmits_to_an_ended_admission` |
| 9200002839 | A late demotion voided an addition. The invitee was refused without a reason, and no admin saw it as undecided. | It is a void addition like any other. | `late_demotion_voids_an_addition` |
| 9200007043, 9200010326 | A recovered device had the notice of a live device's departure, and repeated it on learning of an old revocation. | The signer of a notice counts as a live leaver too. | `recovered_device_learns_of_a_departure_and_old_revocations` |
| 9200010733 | An excluded member answered each check of a device whose departure was void, with the notice from its frozen roster. | `Hello` says whether its sender is a member. Another's refusal does not end a check. | `former_member_ends_a_removal_check` |
| 9200007157 | A rolled-back primary got its link of a device back from a peer, and then failed to link it again. | It grants a link that its root has. | `link_returns_to_a_rolled_back_primary` |
| 3035095, 3054268 | A deletion lay beyond an exclusion's cut-off. Some members had applied its proof earlier, or got the message only in erased form. | Every member applies it. | `deletion_proof_precedes_an_exclusion`, `excluded_member_hands_over_an_erased_message` |
| 5000578 | A revoked device's deletion of a post lay on a branch of a fork. A follower had applied it, and it was not listed for review. | It is listed. | `late_deletion_on_a_branch` |
| By reading | As 3054268, for a revoked device | A member that has the message only in erased form witnesses the tombstone. | `leaver_hands_over_a_deletion_by_a_revoked_device` |
| 3091800 | Two devices of an inviter left. The invitee held the departure that saw its addition, and rejected the other, which voided it. No admin was reachable. | A member sends the inviter's removal that the invitee lacks. The invitee accepts a second departure from a member on its roster. From any peer, it would let a former member exclude its invitees at any time. | `second_departure_voids_an_addition` |

For a lost removal, these were rejected:

| Option | Why |
|---|---|
| Return on any member's acceptance | An excluded user would rejoin through every stale member. |
| Return on any admin's, once the signer is off the roster | Built. It contradicts `suspended_member_is_not_readmitted_by_a_stale_admin`. |
| The device appends a departure | A suspension that is lifted later could not be undone. |
| A member records the notice as an operation | The notice signs no cut-offs, so that member would choose them. |

For an excluded member's deletion, refusing the erased form would keep the message, but loses the rest of the log if no other copy exists, and does not
help a member that got the proof first. The chosen rule lets an excluded member delete its own messages through any member that needs its handover.

Rejected for 3005711: a handover by revoked devices. Members would have to identify themselves to a thief and take its keys.

Rejected for 738256: a rule of the roster that a revocation without cut-offs voids concurrent departures. It needs no primary, but it
would return users to stored groups that they had left.

Rejected for 1110873: ignoring a later invitation while joining. A device that had not yet read its user's departure would then join
again without consent.

## Faults of the model

| Seeds | Cause | Fix |
|---|---|---|
| 1105846, 1108955, 2002555 | Every query ran a step of the engine. A fork or a departure that arrived between two queries of one check withdrew an entry whose reason the earlier query had not shown. | One step precedes the queries, which then see one state. |
| 9000001454 | The model polled the stores. The holders of a message confirmed it, left and deleted it between two polls. | It reads every commit. The exemption for a peer with a budget had the same cause, and is gone. |
| 9000002182, 9000002351 | A node listed a user again when a revocation voided a departure. The model took that for a return after an exclusion, which the node did not hold yet. | After a void departure, the check looks for the exclusion in the node's store. |
| 9000003464 | A backup from during a recovery holds the phrase. Restored, it replaced the primary that had just revoked it. | That counts as a claim of the primary role. |
| 2026974 | A mirror that was added before an exclusion joined through the excluded member, and witnessed its messages. The model took it for informed. | Until that mirror lists the group, not all members know of the exclusion. |
| 3004366 | The simulated user never entered the phrase again after a restore had lost its claim. | It does if the device reports that it is not linked. |
| 9200001758, 9200002635 | A mirror deleted a group that all members had left, and a stale device asked it again between two checks. The model took that for a return. | For such a mirror, the check looks for the removal in its store. |
| 9200006829 | A node that lacked a user because of another removal counted as the holder of a lost exclusion. | The holders of an exclusion are read from the stores. |
| 3090595 | A demotion voided an addition, and another admin added and then excluded that user. A node listed the user again before the exclusion reached it. | After a void invitation too, the check looks for the removal in the node's store. A removal that it once found there keeps counting. The script is `second_addition_precedes_an_exclusion`. |

## Open

A removed device gets a notice and not the membership logs, so it judges the notice by its own roster. It stays a member in its own view,
without receiving anything, where that roster contradicts the notice and no senior admin that it knows can vouch for it.

A device whose exclusion was lost stays excluded if the signer is gone too. A lost departure leaves its user on the roster. Both need an admin to invite or exclude that user.

Two general fixes were rejected. Sending the operations before the exclusion breaks P3. Returning to `joining` on any signed notice lets
every member stop another from writing while that one is offline.

## Marks that outlived their holder

`stored_elsewhere` stayed set in three known cases. The author cannot observe any of them, so the holder has to report it.

| Case | Outcome |
|---|---|
| The only holder unfollows | It sends an anonymous loss notice. It sends none while a relay is connected and it keeps no file, so most unfollows stay silent. A block sends none. |
| A restored phone loses a file | It sends that notice to each followed user, and announces a new log in each group. A rollback that the phone cannot detect remains. |
| A relay's whole disk is rolled back | Open. The relay cannot detect it, and confirming every file after each start costs a round trip per file. |

Neither report adds a message to an ordinary catch-up. Expiring every phone's confirmation was rejected: the mark would clear whenever
the holder is merely offline.
