# Faults that a review of fills, audits and the WebRTC port found

A model that had written none of the code made this review.

## Fixed

- The only source of a fill had no time limit while 16 fills were open. One member of 8 groups kept two others apart for over 600 s. The exemption now needs a congested relay, or no other
  subscribers that may differ. It was introduced for `valley-storm-400`, where the change is not measured. Under congestion, the waiting ports [bypass the source](stalling_members_delay_repair.md).
- Devices had the relay's limit of 384 MiB on held chunks. They have 128 MiB again.
- Every node listened on IPv6, where no NAT hides a device, and any peer can test whom the user follows. Listening only on IPv4 broke discovery on a LAN without IPv4.
  A device with default settings now closes connections from global IPv6 addresses outside its /64. Only the classification of addresses has a test.
- A relay could forge a mirror's start history. Members then skipped the audit after a rollback, and lost files stayed marked as stored elsewhere. The mirror now [signs it](../mirror-audits.md#false-histories).
  Test: `holder_refills_a_restored_mirror_although_its_relay_forges_the_history`.
- A peer could leave a fill of 16 MiB of labels in its own channel, and have it searched again with each empty fetch or report. A running count would not help, because new labels invalidate it.
  Each link now has a budget of searched labels. Test: `a_neighbour_cannot_have_its_backlog_searched_without_limit`, which counted 963 searches in 2 s before.

## Open

These rest on reading, and have no test.

| Fault | Proposed fix |
|---|---|
| Any datagram that starts like a DTLS handshake takes one of 256 pending sessions, before the cookie. One host now evicts only its own, but forged source addresses evict any. | Check the cookie before a session exists. |
| A relay with waiting downloads forwards no `Keep` to a device, so files of unmirrored groups get no second copy meanwhile. | |
| Former members can use up a group's 512 copied revocations, and cause as many epochs. | |
