# A device that the root listed as live stayed suspended in its groups

**Status:** fixed.

**Found by:** simulation seed 7112348 at 9f83b5f3.

**Symptom:** After concurrent recoveries, one device lacked a group message that three others showed. Every member refused its control sessions,
while all devices listed it as live and none asked the user for a review.

**Cause:** One recovered primary suspended the device and copied that into the groups. Another recovery then won with a root that lists the device as live.
In a group only a confirmation ends a suspension, and the user is asked only about devices that the root suspends. A new primary copied the groups'
revocations and retirements into its root, but not their suspensions.

**Fix:** It now copies each suspension that is in force on a roster, when the roster or the root changes, unless the user has confirmed the device since or a later primary signed it.
Cost: the device's new posts are hidden until the user confirms it. Resuming it unasked would give keys to a device that a thief may have linked.

**Test:** `crates/shardfeed-lab/tests/lab/scripts/simulated_device_misses_group_message.ron`, the seed's script. The minimizer removes none of its steps.
