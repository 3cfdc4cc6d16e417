# Relay infos changed without end

**Found by** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom.** Two relays that dialled different addresses of a third sent their devices a new info every round trip.

**Cause.** Each took the other's address of the third relay and published it as that relay's own.

**Fix.** A relay keeps second-hand addresses beside the announced ones, dials them, and never publishes them.

**Test.** `groups::paths::relays_that_dial_different_addresses_of_a_sibling_become_idle`
