# Too many selected purposes closed every link

**Found by** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom.** A phone with 4,400 follows of 15 purposes synced with nobody.

**Cause.** A link's table takes 65,536 purposes, and no call checked the total. On a LAN link, offers and answers shared that limit.

**Fix.** A follow beyond the total is refused with status 413, and each end of a link has its own limit. If a store exceeds it anyway, as after concurrent follows on two devices, the excess subscriptions select all purposes.

**Test.** `groups::paths::follows_with_the_most_purposes_sync_with_a_relay_and_a_neighbour`
