# A departure under an earlier release is lost with its phone

**Status:** fixed. It is the remainder of [departure_is_lost_with_replaced_phone](departure_is_lost_with_replaced_phone.md), which has the finder, the cause and the attempts.

**Fix:** without the lost phone's heads, a departure by the new one may void its additions, so the user decides. The chat shows `is_departure_unverified`, and leaving again appends the departure.

**Test:** `tests/reproductions/fixed/earlier_departure_is_lost_with_replaced_phone.py`.
