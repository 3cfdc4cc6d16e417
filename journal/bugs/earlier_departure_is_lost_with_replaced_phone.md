# A departure under an earlier release is lost with its phone

**Status:** open. It is the remainder of [departure_is_lost_with_replaced_phone](departure_is_lost_with_replaced_phone.md), which has the finder, the cause and the attempts.

**Test:** `tests/reproductions/open/earlier_departure_is_lost_with_replaced_phone.py`, which is expected to fail.
