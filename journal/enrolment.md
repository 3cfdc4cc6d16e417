# Enrolment through any admin

## Problem

A request to join was sealed to the devices of the link's issuer. With the issuer offline, a second admin listed nothing for the
60 s of the test, and a requester never learned of a decline or of a reset link.

## Options

Only the last one was built.

| Option | Objection |
|---|---|
| The link names several admins, and the requester writes to each | A printed link misses every admin appointed later, and shows the admins to anyone |
| An inbox for the group | Only a user can raise an inbox's ceiling, and a relay that admits listed users refuses it |
| The issuer passes requests on inside the group | It still needs the issuer online |
| All admins replicate the issuer's inbox and share a key | A relay sees those subscriptions, and each admin downloads the issuer's other envelopes |

The key derives from an epoch secret, not from the control secret, which mirrors, invitees and all former members hold. Answers are
operations of the roster, because an admin appointed later reads the old envelopes and would list again someone who had joined and left.

## Result

With 200 requesters as processes on four cores and the issuer stopped, an admin who was appointed after the link was made listed all
200. One call admitted them in 0.06 s, and all were members at the first check, 8 s later.
