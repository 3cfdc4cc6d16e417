# A retired device did not refill a receiver that was rolled back

**Status:** fixed. The refill waits for the next check, which can be 34 hours away.

**Found by** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom.** A retired device handed a message over to its primary, the group's only live device, whose disk was then rolled back. The primary never regained the message although the retired device was online.

**Cause.** A removed device closed the control channel for good after its handover.

**Fix.** It offers its copy again at the intervals of a removal check. Such a repeated offer resets no receipt. At first the checks ended after six days, and a later rollback was never refilled.

**Cost.** Twelve sessions per group in the first 34 hours and then one in every 34 hours, in each of which the receiver verifies the offered files.

**Test.** `retired_device_refills_a_primary_that_was_rolled_back`.
