"""Steps: `shardfeed post-batch` with 700 entries of 100 kB, above the body limit of 32 MiB. --control sends 1,001 short
entries, which exceed another limit.

Expected: API3 and LIM1. The subcommand prints the 413 error that names the limit.

Got: 3 of 3 runs fail, and the control passes. It prints "cannot reach the node ... Broken pipe" although the node runs.

Cause (by reading): `read_body` in crates/shardfeed-api/src/extract.rs answers without draining the body, and
`publish_batch` in crates/shardfeed-cli/src/commands/entries.rs does not check the size first.
"""

import json
import sys

from driver import SCRATCH, Node, report_figure

entry_count, text_length = (1001, 1) if "--control" in sys.argv else (700, 100_000)
batch_path = SCRATCH / "batch.jsonl"
batch_path.write_text(
    (json.dumps({"purpose": "posts", "content": {"text": "x" * text_length}}) + "\n") * entry_count
)
message = Node("node").run_command("post-batch", str(batch_path)).stderr.strip()
report_figure("error message", message, "limit_exceeded" in message)
