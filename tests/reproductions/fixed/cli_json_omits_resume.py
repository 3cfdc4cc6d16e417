"""Steps: a bot starts with `shardfeed --json entries --order arrival`. With --control it adds `--limit 100`.

Expected: API2, API8. "--json prints the response", whose `resume` is the bot's next `--after`.
Got: the output has only `entries` and `next`. A bot must fall back to an entry id, which docs/api.md advises against, and has none in an empty chat.
Cause: crates/shardfeed-cli/src/commands/context.rs, print_list. Without --limit and --after it builds a new object from the items,
which also drops `lacks_history` of `timeline`.
"""

import json
import sys

from driver import Node, report_failures

node = Node("bot")
node.publish("hello")
options = ["--limit", "100"] if "--control" in sys.argv else []
response = json.loads(node.run_command("entries", "--order", "arrival", *options).stdout)
report_failures("responses without resume", int(not response.get("resume")))
