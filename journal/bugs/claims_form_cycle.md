# LAN claims formed a cycle of stale directions

**Found by** a model of the claim tables with links that close.

**Symptom.** A claim got no reply and waited for its timeout, which is 90 s while the relay is congested.

**Cause.** After changes of the LAN tree, phones could each wait for the next one in a cycle, or for one that had lost their request.

**Fix.** A waiting phone sends a nonce toward the holder after 3 s and at growing intervals. A phone that sees it twice fails the claim, and one that had lost the request takes it as a new one. In 10,000 runs of the model, 9 stalled without probes and none with them.

**Test.** `router::lan::tests::probes_end_the_cycles_that_closing_links_leave`
