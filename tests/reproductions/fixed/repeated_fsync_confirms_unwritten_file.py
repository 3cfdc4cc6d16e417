"""Steps: strace makes the first fsync of a file that a relay receives fail with EIO.

Expected (DUR1): the relay writes the whole file again before the fsync that precedes its receipt.
Got: it only repeated the fsync, which on Linux succeeds without writing anything.
"""

import os
import re

from driver import SCRATCH, Node, report_figure, require, wait_until

FILE_BYTES = 100_000
author, relay = Node("author"), Node("relay", flags=["--relay"])
_, blob_id = author.publish_file(b"AAAA" + os.urandom(FILE_BYTES))
relay.stop()
trace_path, wrapper_path = SCRATCH / "trace", SCRATCH / "wrapper"
options = f"-D -f -qq -o {trace_path} -e trace=write,fsync -e inject=fsync:error=EIO:when=1"
for area in ("cache", "partial"):
    options += f" -P {relay.directory}/blobs/{area}/{blob_id}"
wrapper_path.write_text(f'#!/bin/sh\nexec strace {options} {relay.binary} "$@"\n')
wrapper_path.chmod(0o700)
relay.binary = str(wrapper_path)
relay.start()
author.add_peer(relay)
wait_until(lambda: author.count_stored_elsewhere() == 1, "the relay confirms the post", 120)
relay.stop()
_, marker, later_calls = trace_path.read_text().rpartition("(INJECTED)")
require(bool(marker), "no fsync failed")
lengths = re.findall(r"write.* = (\d+)$", later_calls.rpartition("fsync")[0], re.MULTILINE)
byte_count = sum(map(int, lengths))
report_figure("bytes written between the two fsync calls", byte_count, byte_count >= FILE_BYTES)
