# Two followers did not flag a distant root fork

**Status:** fixed unless the follower with the later head skipped more than 256 entries at once, or the heads are over 1,024 apart. Such a head is listed as unverified.

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** Two followers held heads from different branches, 40 entries apart, and neither flagged a fork until one of them reached a relay or a
device of the author.

**Cause.** A head travelled with the hashes of its last 32 predecessors, and a follower dropped those of its previous head. An older head lay inside a peak.

**Fix.** A follower gets the hash of every entry that it skips, up to 256 at once, and keeps the last 1,024. That costs 34 bytes per skipped entry,
at most 7.6 kB more per catch-up, and 32 kB of storage per user. Release 0.4.0 skips the additional records.

What is left cannot be fixed within the limit on what a long root may cost a follower. A stale head and a forked one differ only in one hash of the longer chain, and its holder
cannot know beforehand which one it will be asked for, so it needs data for every entry: 160 kB for 5,000, against the 4 KiB of
`long_root_costs_a_new_follower_at_most_4_kib_more`. Flagging every undecided head would report honest authors. Fewer bits per entry are still linear, and the author of a fork can search for a collision.
Such a head is kept and listed by `/v1/forks/unverified` and on the network screen, and the first
neighbour that has the path flags the fork for all.

**Failed attempt.** A build without either limit flagged the fork in the open test. A new follower of a root of 5,000 entries then received 179,073 bytes, which fails
`long_root_costs_a_new_follower_at_most_4_kib_more`: every follower would pull data for every entry. It was not kept.

**Test.** `two_followers_tell_a_distant_fork_from_a_stale_head` in `crates/shardfeed-node/tests/node/identity/root_forks.rs`.
`distant_fork_is_listed_as_unverified_until_a_holder_of_the_root_flags_it` beside it covers the rest.
`tests/reproductions/fixed/distant_root_fork_is_not_flagged.py` runs the original case on real processes.
