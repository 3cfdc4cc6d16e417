# A hidden member appended its name without end

**Status:** fixed.

**Found by** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom.** A device of a hidden member, or one with a late message, wrote 400 kB of name annotations in 30 idle seconds. Every member and mirror stored them.

**Cause.** After each sync the device wrote its name if the group lacked it, and it applied only the shown part of its own log. The new entry's receipt caused the next sync.

**Fix.** A device applies its annotation when it writes it.

**Test.** `member_whose_annotations_are_not_shown_writes_its_name_once` in `crates/shardfeed-node/tests/node/groups/chats.rs`.
