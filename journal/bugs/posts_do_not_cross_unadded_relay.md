# Posts did not cross a relay that the users had not added

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** With their own relay down, an author and a follower exchanged group messages through another relay, but no posts.

**Cause.** A device withheld every public declaration from it, because the relay would fetch and keep those users.

**Fix.** The device declares hashes of the user ids. The relay forwards those channels, and serves the users whom it knows already, so that it also joins a device that added it to one that did not. It can therefore test for known users, as any neighbour can.

**Test.** `groups::paths::posts_cross_a_relay_that_a_user_did_not_add`
