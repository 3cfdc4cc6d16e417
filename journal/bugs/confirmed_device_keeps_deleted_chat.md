# A confirmed device kept a deleted chat

**Status:** fixed.

**Found by** an independent check of the fixes to groups and devices at d3eb3b1, by a model that wrote none of the code.

**Symptom.** A tablet was off while the phone deleted an ended direct chat, and was suspended with that phone's revocation. Once confirmed, it kept the hidden messages at `waiting_for: delivery`.

**Cause.** A regression of 3edb7e2. The departure arrived with the deletion, so no deletion was pending, and no party was left to give the tablet the departure's operation.

**Fix.** A valid deletion lets a device that has left erase its copy, whether or not it is pending.

**Test.** `device_that_gets_the_deletion_with_the_departure_erases_its_copy`.
