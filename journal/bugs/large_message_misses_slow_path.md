# A large message missed the delivery time on a long slow path

**Found by** an independent check of the core at fc745e9, by a model that wrote none of the code.

**Symptom.** A group message of 120 kB took over 70 s across six links of 64 kbit/s.

**Cause.** Each hop received an update whole before it forwarded it.

**Fix.** Subscribers split sealed batches above 16 KiB into fragments of 8 KiB, which forwarders take for updates.

**Test.** `groups::slow_links::a_large_message_crosses_six_slow_links`
