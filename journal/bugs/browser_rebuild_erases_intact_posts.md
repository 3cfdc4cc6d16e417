# A browser's rebuild erases intact posts

**Status:** open.

**Found by:** an independent check of the browser device and the clients at 4d696d3, by a model that wrote none of the code.

**Symptom:** After one byte of a post changed on disk, five later posts that no peer had were neither listed nor in any file of the profile.

**Cause:** The salvage skips the entries after a damaged one, and `open_store` then removes the damaged database, which has their only copy.

**Test:** `tests/reproductions/open/browser_rebuild_erases_intact_posts.mjs`.
