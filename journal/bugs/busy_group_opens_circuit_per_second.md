# Each writer of a busy group opened a circuit every 1.2 s

**Status:** fixed.

**Found by:** an independent check of the delivery fixes at 4d696d3, by a model that wrote none of the code.

**Symptom:** in a busy group without a mirror, each member that writes opened a circuit every 1.2 s.

**Cause:** Every write scheduled a receipt circuit after 1 s, however recent the last one was.

**Fix:** While each circuit is followed by another write within 2 s, the delay doubles up to 8 s. In such a conversation,
`stored_elsewhere` is set up to 7 s later. A suspension still asks at once.

**Test:** `receipts::member_of_a_busy_group_opens_few_circuits_for_receipts`
