# Faults that a review of fills, audits and the WebRTC port found

The reviewer had written none of the code.

## Fixed

- The only source of a fill had no time limit while 16 fills were open. One member of 8 groups kept two others apart for over 600 s. The exemption now needs a congested relay, or no other
  subscribers that may differ. It was introduced for `valley-storm-400`, where the change is not measured.
- Devices had the relay's limit of 384 MiB on held chunks. They have 128 MiB again.
- Every node listened on IPv6, where no NAT hides a device, and any peer can test whom the user follows. Now only a relay, or a device with an IPv6 `public_address`, does so by default.

## Open

These rest on reading, and have no test or attempted fix.

| Fault | Proposed fix |
|---|---|
| The first fault remains while the relay is congested. | |
| The start histories in hints are unsigned, and a neighbouring relay can claim a hop count of 0. Once `extend_audit` has stored a start id, a later true history with that id is not compared. | Compare every received history with the completed audits. |
| A peer can leave a fill of 16 MiB of labels in its own channel. Each `FetchGap` scans all of them, and is charged at most 256 bytes. | Limit the labels per fill, and charge the scan. |
| Any datagram that starts like a DTLS handshake takes one of 256 pending sessions, before the cookie and without a limit per source. | Require a STUN check first. |
| A relay with waiting downloads forwards no `Keep` to a device, so files of unmirrored groups get no second copy meanwhile. | |
| Former members can use up a group's 512 copied revocations, and cause as many epochs. | |
