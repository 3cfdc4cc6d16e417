# A kill after an upgrade restored an old draft

**Status:** fixed.

**Found by:** an independent check of the fixes to the browser app at 70783c6, by a model that wrote none of the code.

**Symptom:** A browser that was killed soon after the upgrade from 0.3.0 showed the earlier draft instead of the newer text. A regression of b9850ed.

**Cause:** A killed Chromium restores removed keys of local storage, and a draft without a revision counted as the newest.

**Fix:** The saved state has a checksum of the draft that it took over, and ignores that draft if it returns.

**Test:** `tests/reproductions/fixed/kill_after_upgrade_restores_old_draft.mjs`.
