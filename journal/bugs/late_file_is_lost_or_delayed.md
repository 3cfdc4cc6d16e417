# The file of a kept message was lost, or arrived hours late

**Status:** fixed.

**Found by** the [trial of removal](../removal-trial.md) on real processes.

Members store an undecided message without its files, and at most 4 MiB of such messages. Three faults concerned the rest.

| Symptom | Cause | Fix |
|---|---|---|
| An excluded user deleted the chat, and an admin then kept its photo. Nobody had the file. | A receipt without late entries ended the handover. | The receipt says whether a decision would make the receiver take more. The deleted chat then waits for that decision or for **Erase now**. |
| The file of a message that was kept or witnessed after hours arrived up to 34 hours later. | Only the author's next removal check offered it. | The deciding or witnessing device asks the author's devices to check. |
| It never arrived if a mirror was added after the author had left. | That mirror answered each check first. The author did not know it, cancelled the offer and ended the check. | Such a session counts as inconclusive, so the check asks further peers. |

Storing the files before a decision was rejected, because an excluded user could fill every member's disk. Waiting after every receipt without late entries was rejected,
because a chat with one undecided text would stay listed although the members hold all of it.

**Cost.** An excluded user learns when an admin decides. A mirror does not wait, because nobody could erase its copy.

**Tests.** The last six in `crates/shardfeed-node/tests/node/groups/handover/late_entries.rs`. `random_departures_and_mirror_changes_lose_no_message_or_file` exempted the messages of excluded authors;
it now keeps them and requires their files. Seed 186 of that version found the third fault. Of seeds 100 to 299 and 400 to 999, three stop in the test's own steps, whose view of the group is outdated, and the others pass.
