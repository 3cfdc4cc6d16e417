"""Steps: start a node whose wall clock is one day before 1970 (libfaketime), and request its status. --control uses one
day after the epoch. Linux itself refuses to set such a clock.

Expected: DEL2 and DUR7. The API answers.

Got: 3 of 3 runs fail, and the control passes. The node runs, but resets the API connection.

Cause (from the log): the crate httpdate panics while hyper writes the Date header for the server that
crates/shardfeed-cli/src/daemon/mod.rs starts.
"""

import sys
import time

from driver import Node, report_failures

clock_s = 86_400 if "--control" in sys.argv else -86_400
failure_count = 0
try:
    Node("node", clock_offset_s=clock_s - int(time.time())).publish("post")
except ConnectionError as error:
    print(repr(error))
    failure_count = 1
report_failures("failed API connections", failure_count)
