# Forwarded follows crossed a slow link twice

**Found by** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom.** 1.2 MB of 28 followed users took 80 s at 256 kbit/s.

**Cause.** A round does not stall while its link has a backlog, but the relay's own port has no link, so its rounds ended while their circuits waited for a turn.

**Fix.** The partner's link counts for the local port. A round between the only two subscribers also waits 16 s longer without traffic, because the queue may be at a later hop. That sufficed for one reader. With four, rounds still ended after 16 s and paired the readers with each other. A port with one subscriber therefore gets no further circuit while one to the relay is open and its link is busy.

**Test.** `groups::slow_links::forwarded_follows_cross_a_slow_link_once`
