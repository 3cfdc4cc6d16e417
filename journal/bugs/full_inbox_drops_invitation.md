# A flood of invitations evicted another sender's

**Found by:** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom:** A stranger's 600 invitations evicted an admin's five from an offline user's inbox.

**Cause:** A full inbox evicts the lowest priority, whoever sent it.

**Fix:** A relay records the link of each envelope. A link that supplied more than half of a full inbox evicts its own, because
the relay raises the others' priorities above them. Envelopes are anonymous, so the relay cannot prefer admitted senders: a flood
over many connections, or at the greatest priority, still evicts.

**Test:** `flood_from_one_link_evicts_no_invitation_of_another`.
