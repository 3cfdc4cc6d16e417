# `relay join`, `relay retire` and `storage free` omitted their result

**Status:** fixed.

**Found by:** an independent check on real processes, by a model that wrote none of the code.

**Symptom:** Joining with a used relay code reported success. One offline member kept a retiring relay waiting, and nothing named that member or a way on.
`storage free` did not mention the last copies that it kept.

**Cause:** The join returned before the relay had the records, which did not tell a used code from an unknown one. A report had only the number of
groups, among which is one for each member's own devices. The reply of `storage free` counted only the deleted files.

**Fix:** A relay derives its listing from the records. The join waits up to 10 s for them, also in `relay setup`, and `doctor` has the later result.
A retiring relay reports up to eight groups with an admin each, and the command says what unplugging it early costs. `storage free` prints what it kept, and the option that deletes it.

Calling a relay safe after a timeout was rejected: it may hold the only copy of a message, and cannot know what an offline device has.

**Test:** `a_relay_learns_that_its_code_was_used` and `a_retiring_relay_names_an_offline_member_and_its_data_survives_going_on_without_it` in `crates/shardfeed-node/tests/node/community/relays.rs`,
and `freeing_a_chat_keeps_a_last_copy_unless_it_is_included` in `crates/shardfeed-cli/tests/process/messages.rs`.
