# A forged invitation barred its invitee

**Found by** an independent check of hostile peers at fc745e9, by a model that wrote none of the code.

**Symptom.** A stranger's invitation with a high admission cancelled an accepted one, or made every later code fail.

**Cause.** The unverified admission was stored as monotonic progress, on all of the user's devices.

**Fix.** Another signer's code resets an admission that the roster lacks, and so does an envelope after a decline or a block. An accepted invitation is not replaced. An unanswered forgery still hides a real envelope, but accepting it joins through the real addition. `get_next_membership` saturates; the replay already bounded its input.

**Test.** The first three tests in `crates/shardfeed-node/src/app/groups/unconfirmed_admissions/tests.rs`.
