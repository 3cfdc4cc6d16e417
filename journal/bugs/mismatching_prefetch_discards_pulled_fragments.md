# A prefetch of another batch discarded the progress of each pull

**Status:** fixed.

**Found by:** a reading of the prefetch between relays, by a model that worked on the fixes.

**Symptom:** a relay had prefetched the start of a batch whose transfer broke off. The author wrote more, and reached that relay over a link that carried
under 16 KiB per connection. Its entries had not arrived after 30 connections.

**Cause:** each pull named the longer of the prefetch and the fragments of the last pull. The prefetch did not match, so every response started at offset 0.

**Fix:** a pull names the prefetch only if no earlier pull has left fragments. Cost: a longer prefetch that does match is then unused.

**Test:** `refusals::a_prefetch_of_another_batch_does_not_stop_a_link_that_keeps_dropping`.
