# Offline writes crossed a slow link several times

**Found by** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom.** 150 kB took 90 s at 64 kbit/s.

**Cause.** The author's first report had its new digest before the first update had arrived, so the relay requested a delta too, and then repairs. Without that, circuits for receipts still pulled a second copy.

**Fix.** A child with over 8 KiB left to send marks its report as provisional. Such a port is not compared, and gets no circuit for a receipt.

**Test.** `groups::slow_links::offline_writes_cross_a_slow_link_once`
