# A register is silently misread

**Found by:** importing registers as spreadsheets save them.

**Symptom:** The import succeeded and gave wrong cards. An unclosed quotation mark swallowed later rows, a second column of names was dropped, and a
signature line or a formula's error became a member.

**Cause:** Every row with a name was taken as a member.

**Fix:** Footers and numbered empty rows are skipped, padding in names is removed, and the other cases are refused with their line.

**Test:** The tests of `app::community::register_file`, and `tests/reproductions/fixed/register_is_silently_misread.py`.
