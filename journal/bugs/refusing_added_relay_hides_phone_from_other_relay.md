# A refusing relay hides a phone from another relay

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to groups and routing at c458fb5, by a model that wrote none of the code.

**Symptom:** a phone has added an `admitted_only` relay that does not admit it, and an open relay dials the phone. No post passes between it and a user of the open relay.

**Cause:** A phone withheld its topics from any other relay while it had a link to an added one, also those that the added one refused.
Random networks with refusing relays failed in 37 of 2,000 seeds. Without that cause 11 remained, for two more:

- A relay that could not resolve a pseudonym, or refused its user, did not pass the need on to the relays below it, which hold or follow that user.
- A refusing relay counted two tunnels through one phone as one relay, and so did not join them.

**Fix:** A phone declares the pseudonym of a topic that all of its connected added relays refuse. A relay sends join requests for the pseudonyms that
it does not serve, and counts tunnels. In a tunnel a topic and its pseudonym are one request, which ends with the last of the two; an attempt without
that failed 42 seeds. All 2,000 seeds now pass.

Cost: a relay that the user did not add, and its neighbouring relays, can test the refused topics against the users whom they know. That was already so
when the refusing relay was the root.

**Test:** `refusal_topologies` in `crates/shardfeed-node/tests/node`, and `tests/reproductions/fixed/refusing_added_relay_hides_phone_from_other_relay.py`.
