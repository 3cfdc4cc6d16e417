# An invitation stayed on the device that issued it

**Found by** an independent check of recorded client histories at fc745e9, by a model that wrote none of the code.

**Symptom.** With that device off, the partner never learned of the chat.

**Cause.** Only the inviting device held the offer.

**Fix.** The user's other devices repeat it while the invitee has no log. They sign a claim that adds nobody; an ordinary invitation would have made the addition outlast the revocation of the first device. Each device adds an envelope to the inbox.

**Test.** `another_device_of_the_inviter_sends_the_invitation` in `crates/shardfeed-node/tests/node/groups/pending_invitations.rs`.
