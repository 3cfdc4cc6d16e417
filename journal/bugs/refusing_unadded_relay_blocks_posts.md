# A refusing relay that was not added blocks posts

**Status:** open.

**Found by:** an independent check of the delivery fixes at 4d696d3, by a model that wrote none of the code.

**Symptom:** a relay has admitted_only set and has admitted nobody. A resident uses it. A visitor, whose own relay is down, has a
link to it without having added it. They follow each other and each write a post. --control leaves out admitted_only. Result:
neither arrives in 75 s. 2 of 2 runs. fc745e9 fails too, but listed the shortfall in docs/guarantees.md.

**Cause:** By reading: Engine::resolve_pseudonyms in crates/shardfeed-node/src/engine/pseudonyms.rs skips refused topics. The
visitor declares the pseudonym and the resident the real topic, and nothing joins the two channels.

**Fix:** None was tried.

**Test:** `tests/reproductions/open/refusing_unadded_relay_blocks_posts.py`, which is expected to fail.
