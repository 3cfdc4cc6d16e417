# A refusing relay that was not added blocks posts

**Status:** fixed.

**Found by:** an independent check of the delivery fixes at 4d696d3, by a model that wrote none of the code.

**Symptom:** a relay has admitted_only set and has admitted nobody. A resident uses it. A visitor, whose own relay is down, has a
link to it without having added it. They follow each other and each write a post. --control leaves out admitted_only. Result:
neither arrives in 75 s. 2 of 2 runs. fc745e9 fails too, but listed the shortfall in docs/guarantees.md.

**Cause:** Engine::resolve_pseudonyms in crates/shardfeed-node/src/engine/pseudonyms.rs skips refused topics. The
visitor declares the pseudonym and the resident the real topic, and nothing joins the two channels.

**Fix:** A relay that recognizes the pseudonym of a topic that it refuses moves the devices' ports to the real channel, which has the
same key. It also does so if it starts to refuse a topic whose pseudonym it serves, and it searches the topics that neighbours have
declared or requested. It learns no user whom it did not know.

**Test:** `groups::paths::posts_cross_a_refusing_relay_that_one_user_did_not_add`
