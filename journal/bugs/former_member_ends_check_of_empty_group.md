# A former member ended the removal check of an empty group

**Status:** fixed.

**Symptom.** The last member's device did not hand over to the invitee of its stale device until its next removal check, which can be 34 hours away.

**Cause.** A check ended with its first session. If another former member answered first, with `GroupEmpty`, the device closed the control channel. The test passed only with a lucky seed.

| Option | Result |
|---|---|
| Continue the check for 4 sessions | The test still failed, and so did `departed_members_of_an_empty_group_become_idle`. |
| Keep the channel open with a constant digest (chosen) | Waiting devices open no session with each other, and one with a member. A result other than `GroupEmpty` closes it as it ends a check. |

**Test.** `last_members_devices_serve_an_invitee_without_having_been_online_together`, with 20 seeds.
