# A busy group was never repaired

**Found by** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom.** A message from a partition did not reach the other members while they kept writing less than a round trip apart.

**Cause.** A forwarder compared a port's digest only with no update in flight. A second cause showed once circuits were opened: each end of a session had grown past the other's advertisement, so both waited for the other to pull.

**Fix.** An audit groups the ports that report a common digest within 8 s, and joins the classes by circuits. Their ends publish what they gain, because otherwise each audit would reach only one more subscriber. A session pulls after deferring for 2 s. Ordinary repairs were not used: they end only at the head's digest, which a constant writer never has. The cost is one circuit per 8 s for each such writer and forwarder.

**Test.** `groups::paths::a_message_from_a_partition_reaches_every_member_of_a_busy_group`
