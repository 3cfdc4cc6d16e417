# A flood over many connections evicted an invitation

**Status:** fixed for one flood. Open for an invitation between two floods.

**Found by:** reading the code at 5727263, by a model; it was a known shortfall.

**Symptom:** 600 envelopes, each on a link of its own or at the greatest priority, evicted the invitations of an offline sender to
an offline user.

**Cause:** The relay told senders apart only by their link.

**Fix:** A relay records the first 64 invitations of an inbox and inserts them again when they are evicted, as their sender would.
Envelopes are anonymous, so an invitation that arrives within 14 days after one flood has taken those records is still evicted by
a second one. Cost: up to 64 small records for each inbox, and 64 envelopes while it is full at the greatest priority.

[Repetitions](../evicted-envelopes.md) do not close this: they need the sender online. They remove the bound of 8 on an online
sender's attempts (`invitation_that_many_floods_evicted_arrives_after_its_sender_reconnects`).

No rule of the relay closes it either. A stranger's invitation and a flood's envelope can be equal in size, link and timing, so a relay that keeps k of n envelopes keeps
the invitation with a probability of k/n at best. Bounding an inbox by bytes would pass the test only because its flood has envelopes of 4 bytes. Spreading the 64 records over the 14 days
helps after one burst, not against a continuous flood, and protects fewer invitations before the first. A fix needs a cost or a credential for senders. None of these was built.

**Test:** `flood_over_many_links_evicts_no_earlier_invitation` in `crates/shardfeed-node/tests/node/social/lost_notices.rs`.
`second_flood_evicts_no_invitation_that_followed_the_first` beside it is expected to fail.
