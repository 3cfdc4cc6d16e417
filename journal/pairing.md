# Pairing without a relay

## Problem

With no relay in reach, nothing carries the two descriptions that a WebRTC connection needs, and Safari has no `BarcodeDetector`.

## Options

| Question | Options | Choice |
|---|---|---|
| Decoder | A JavaScript package; `rqrr`, which the engine already has for photos | `rqrr`. It adds nothing to the download and runs in the worker. |
| Input | A photo from the file picker; the live camera | The camera, and a photo as the fallback. A picker can freeze the page that holds the connection, and the camera permission gives the page IP candidates, which need no multicast. |
| Roles | One user taps "invite" and the other "join"; both show an offer | Both show one. Whoever scans first answers, so there is no wrong button. |
| Code | The SDP; only the fields that differ | The fields and the user id, about 200 characters. The user id leads to the profile, since no relay can search for it. |
| One code only | The scanner would have to impose credentials and a certificate on the other browser | Not tried: it needs edits of the local SDP, which the standard forbids. |

The first test fed Chromium's fake camera a JPEG screenshot. Its picture had corrupt blocks, and no frame decoded. The test now writes a raw frame of
640 by 480 pixels in which the other screen is tilted by 8 degrees, blurred and dim. No real camera was used.
