# Search did not fold İ and ẞ

**Found by:** an independent check of field conditions at fc745e9, by a model that wrote none of the code.

**Symptom:** `istanbul` did not find `İstanbul`, nor `straße` `STRAẞE`.

**Cause:** Upper case followed by lower case maps İ to i with a combining dot, and ẞ to ß.

**Fix:** Folding starts with lower case, composes the result and drops that dot. The migration to store 4 marks the indexed entries as outdated, and the node indexes those again whose text differs. Deleting the index would have emptied counts meanwhile and reviewed old reactions for notifications again. The first search after the upgrade waits for one pass over the indexed entries.

**Test:** `capitals_without_a_simple_lower_case_form_are_folded` and `tests/reproductions/fixed/upgrade_keeps_outdated_search_terms.py`.
