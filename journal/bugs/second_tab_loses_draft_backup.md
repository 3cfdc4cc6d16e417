# With a second tab, a closing page lost its last words

**Status:** fixed.

**Found by:** "tabs share a draft…" in `drafts.spec.js`, which failed once on a saturated machine.

**Symptom:** After a reload the draft had its previous text. That needed a second tab, and a page that closed before IndexedDB had its last change.

**Cause:** Two races of the [encrypted backup](chromium_keeps_deleted_draft_text.md). Each gives the test's symptom, and its log does not say which occurred.

1. A tab replaced the key and then told the others to read it. If it closed in between, or another page closed before it had read the key, that page encrypted its backup with a key that no longer existed.
2. All tabs wrote a draft's backup under one name, so a tab that closed late overwrote a newer one.

**Fix:** Each key is derived from the previous one with ChaCha20. Local storage announces the generation before IndexedDB has it, so a page derives the current key synchronously. Each page names its own backups.
One key per page was rejected: deleting it needs to know that the page has ended, and plain HTTP has no Web Locks.

Cost: whoever recovers a deleted key from the disk can also derive the later ones. The current key still decrypts no removed backup.

**Test:** the last two tests of `drafts.spec.js`, which both fail without the fix.
