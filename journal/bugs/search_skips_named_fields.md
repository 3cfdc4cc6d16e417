# Search skipped seven member names

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** Text in `preview`, `target` or `author_name` was never found.

**Cause:** `extract_text` omitted members by name alone.

**Fix:** It omits only valid ids in reference members, and the id, media type and preview of an attachment. `search_misses_dotted_capital_i.md` describes the upgrade.

**Test:** `text_is_found_under_any_member_name`.
