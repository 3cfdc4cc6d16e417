# A bundle omits the departure of a user with a linked device

**Status:** fixed. It is the remainder of [bundle_omits_departure](bundle_omits_departure.md), which has the finder, the cause and the attempts.

Appending the departure at every export was built, and [expelled a member](bundle_export_of_leaver_expels_member.md). An export is now safe if every other device is revoked with cut-offs.
With a live or retired one, the exporter's store is the same whether or not that device has added someone since. That also holds for an ordinary member, which may have been appointed meanwhile.
The signer fixes the cut-offs, and cannot name a log that it has not seen. A departure that the exporter does not store, and that an importer drops if it voids anything, needs a new bundle item and was not built.

**Fix:** a user who may not invite always appends the departure. If it was appointed meanwhile and invited someone on another device, that invitee awaits an admin.
For a user who may invite, the export names the omitted departure and takes `force`.

**Test:** `tests/reproductions/fixed/bundle_omits_departure_of_linked_device.py`, and `export_names_the_departure_of_an_inviter_with_another_device_and_takes_force`.
