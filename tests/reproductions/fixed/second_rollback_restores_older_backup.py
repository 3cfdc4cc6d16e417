"""Steps: a relay of release 0.2.0 writes 5 posts, is upgraded, and goes back with the command in docs/relay.md. All of
that happens a second time. Run this script in the repository's root. With --control it happens once.

Expected (OPS11): the relay has the state from before the last upgrade, or the command fails.
Got: the command succeeds and restores the state from before the first upgrade.
Cause: in docs/relay.md, `mv DATA_DIR DATA_DIR.new` moves the directory into DATA_DIR.new if that exists, so `cp` copies
the first upgrade's backup.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

from driver import Node, get_binary, report_failures, require

document = Path("docs/relay.md").read_text()
block = next(
    block
    for block in re.findall(r"```sh\n(.*?)```", document, re.DOTALL)
    if "upgrade-backup-N" in block
)
command = "\n".join(line for line in block.splitlines() if "systemctl" not in line)
earlier_binary = os.environ["SHARDFEED_BINARY_0_2_0"]
relay, texts = Node("relay", flags=["--relay"], binary=earlier_binary), set()
command = command.replace("DATA_DIR", str(relay.directory)).replace(
    "upgrade-backup-N", "upgrade-backup-2"
)
for round_index in range(1 if "--control" in sys.argv else 2):
    for index in range(5):
        texts.add(f"post {round_index}.{index}")
        relay.publish(f"post {round_index}.{index}")
    relay.stop()
    relay.binary = get_binary("shardfeed")
    relay.start()
    relay.stop()
    result = subprocess.run(["sh", "-ec", command], capture_output=True, text=True, check=False)
    print(f"rollback {round_index + 1}: status {result.returncode} {result.stderr}")
    require(result.returncode == 0 or round_index > 0, "the first rollback failed")
    if result.returncode == 0:
        relay.binary = earlier_binary
    relay.start()
report_failures(
    f"entries from before the last upgrade that are missing, of {len(texts)}",
    len(texts - relay.get_texts()),
)
