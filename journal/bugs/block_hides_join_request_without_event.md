# A block hid a request to join without an event

**Status:** fixed.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code, as a lead.

**Symptom:** blocking or unblocking a requester changed a group's requests and their count, and no `group` event followed.

**Cause:** a block compared only whether each group was listed.

**Fix:** it also compares whether the group lists that user's request.

**Test:** `block_that_changes_the_listed_requests_emits_a_group_event`.
