# A follower over its quota blocked posts

**Found by** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom.** A reader behind a phone that followed the author but refused its posts never got them.

**Cause.** The phone's subscription stood for the whole channel: it declared nothing upward, and took its neighbours as served by their sessions.

**Fix.** Its own port is partial, its neighbours' ports are ordinary, and it declares the channel and passes previews on. A device announces that it does not admit a followed user. It still announces no block.

**Test.** `groups::paths::posts_pass_a_follower_that_refuses_them`
