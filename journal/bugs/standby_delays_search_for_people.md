# A device behind a standby found nobody in a search for people

**Symptom:** For 20 to 40 s after its relay failed, or eight times that beside a relay that meters, a device that used a [standby](../failback.md#most-devices-do-not-move) searched
only its own profiles. The office showed old reports of its relays, and a follow message did not arrive within 3 s.

**Cause:** Directory messages travel only on the device's own link to a relay, and nothing ended the deferral of that link. A search was also sent only once,
so one that began as the relay died or hung got no answer, with or without a standby.

**Fix:** An open search, an open request for reports, the office's unshared members, an unconfirmed inbox message and a new invitation each end the deferral.
A search and a request for reports go to each relay that connects while they are open. A search ends early once no sibling is reachable.

**Test:** `a_search_for_people_reaches_the_sibling_beside_a_standby`, `a_follow_and_an_invitation_arrive_beside_a_standby` and `an_office_with_a_standby_gets_the_reports_from_the_sibling`.
