"""Steps: a member on a link of 1 Mbit/s sends 4 photos of 2 MiB to a mirrored group, and its process is suspended
(SIGSTOP) 4 s later. A second member sends a photo of 5 kB, stays connected for 65 s and goes offline. A third member
downloads it. With --control, the first member sends only 3 photos.

Expected: the mirror keeps the second member's photo (FIL2, MIR1).
Got: the idle mirror takes no file of that group for about 100 s, so the third member gets 404.
Cause: by reading, admit_copy in crates/shardfeed-node/src/engine/files/serve.rs counts transfers that have lost their
holder toward TOPIC_RETENTION_COUNT_MAX (4), for the link timeout and then RECOVERY_TIMEOUT.
"""

import os
import signal
import sys
import time

from driver import Node, ShapedProxy, create_group, poll_until, report_failures, set_mirror

mirror = Node("mirror", flags=["--relay"])
first = Node("first", ShapedProxy(mirror, rate_kbit_s=1000, round_trip_s=0.05))
second, reader = Node("second", mirror), Node("reader", mirror)
group_id = create_group(first, second, reader)
set_mirror(first, group_id, mirror)
reader.stop()
for _ in range(3 if "--control" in sys.argv else 4):
    first.publish_file(b"data" + os.urandom(2 << 20), group_id)
time.sleep(4)
first.process.send_signal(signal.SIGSTOP)
photo = b"data" + os.urandom(5_000)
_, blob_id = second.publish_file(photo, group_id)
print(
    "confirmed within 65 s:",
    poll_until(lambda: second.count_stored_elsewhere(group_id=group_id) == 1, 65),
)
second.stop()
reader.start(mirror)
is_served = poll_until(lambda: reader.download_file(blob_id, second) == photo, 20)
report_failures("photos that the mirror did not take, of 1", int(not is_served))
