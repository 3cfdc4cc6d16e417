# A browser's rebuild erases intact posts

**Found by:** an independent check of the browser device and the clients at 4d696d3, by a model that wrote none of the code.

**Symptom:** After one byte of a post changed on disk, five later posts that no peer had were neither listed nor in any file of the profile.

**Cause:** The salvage skips the entries after a damaged one, and `open_store` then removes the damaged database, which has their only copy.

**Fix:** A hosted rebuild saves the user's intact entries above each salvaged head in the new store, and imports them with full verification once a peer has supplied the damaged ones. Left: they stay stored but unlisted, without a notice, while no peer has the damaged entry. A deleted entry among them is imported without its proof, which is untested and may stop the import there. A log whose announcement is not salvaged is not saved.

**Test:** `tests/reproductions/fixed/browser_rebuild_erases_intact_posts.mjs`.
