# `--json` omitted `resume`

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** `shardfeed --json entries --order arrival` printed no `resume`, and `timeline` no `lacks_history`.

**Cause:** A list of all pages was built from the items alone.

**Fix:** It has the other members of the last page.

**Test:** `tests/reproductions/fixed/cli_json_omits_resume.py`.
