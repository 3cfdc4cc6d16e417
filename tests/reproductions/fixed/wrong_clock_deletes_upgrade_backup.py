"""Steps: a relay of release 0.2.0 is upgraded. It then starts once with a clock that is a year ahead, and once with the correct
clock. With --control the clock is always correct.

Expected (OPS11): upgrade-backup-2 allows a rollback for 14 days.
Got: it is deleted seconds after the upgrade. 3 of 3 runs.
Cause: Store::expire_retained_stores in crates/shardfeed-store/src/backup/upgrade.rs trusts one reading of the wall clock.
"""

import os
import sys

from driver import Node, get_binary, report_figure, require

relay = Node("relay", flags=["--relay"], binary=os.environ["SHARDFEED_BINARY_0_2_0"])
backup_path = relay.directory / "upgrade-backup-2"
relay.stop()
relay.binary = get_binary("shardfeed")
relay.start()
require(backup_path.exists(), "the upgrade made no backup")
for clock_offset_s in (0 if "--control" in sys.argv else 365 * 86_400, 0):
    relay.stop()
    relay.clock_offset_s = clock_offset_s
    relay.start()
report_figure("the upgrade backup exists", backup_path.exists(), backup_path.exists())
