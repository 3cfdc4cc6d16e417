# A retirement stranded a device's group messages

**Found by:** an independent check of devices at fc745e9, by a model that wrote none of the code.

**Symptom:** The unsent messages of a retired laptop never left it, and its user's phone stayed `joining` in a group that the
laptop had created.

**Cause:** A retired device closed its control channels.

**Fix:** It hands over everything. A sibling joins through it, and bars it before it uses any epoch.

**Test:** `retired_device_delivers_its_messages_and_the_files_that_it_keeps` and
`retired_device_admits_its_sibling_to_a_group_that_only_it_holds`.
