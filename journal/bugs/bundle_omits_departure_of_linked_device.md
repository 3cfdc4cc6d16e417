# A bundle omits the departure of a user with a linked device

**Status:** open. It is the remainder of [bundle_omits_departure](bundle_omits_departure.md), which has the finder, the cause and the attempts.

**Test:** `tests/reproductions/open/bundle_omits_departure_of_linked_device.py`, which is expected to fail.
