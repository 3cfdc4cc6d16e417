"""Steps: publish content with a 23-digit integer and 200 doubles in their shortest form. Read it with `shardfeed --json`
and the subcommands `entry`, `entries`, `timeline` and `search`.
--control reads the same four calls over HTTP.

Expected: API2 and docs/api.md, `content` is what the author published "byte for byte", and "--json prints the response".

Got: the integer becomes a rounded float, and some doubles become other doubles, such as 27.174603174603174 to
27.174603174603178. The members are also sorted.

Cause (by reading): `read_json` in crates/shardfeed-cli/src/client.rs parses each response into `serde_json::Value`,
without the features `arbitrary_precision` or `float_roundtrip`, and `print_response` serialises that value.
"""

import json
import random
import sys

from driver import Node, report_failures

IS_CONTROL = "--control" in sys.argv

random.seed(1)
numbers = [
    12345678901234567890123,
    27.174603174603174,
    *(random.uniform(0, 180) for _ in range(199)),
]
node = Node("node")
result = node.run_command("post", "--content", json.dumps({"text": "readings", "values": numbers}))
entry_id = json.loads(result.stdout)["entry_id"]
changed_count = 0
for arguments, path in (
    (("entry", entry_id), f"/v1/entries/{entry_id}"),
    (("entries",), "/v1/entries"),
    (("timeline",), "/v1/timeline"),
    (("search", "readings"), "/v1/search?q=readings"),
):
    response = (
        node.call("GET", path) if IS_CONTROL else json.loads(node.run_command(*arguments).stdout)
    )
    values = response.get("entries", [response])[0]["content"]["values"]
    changes = [
        (expected, actual) for expected, actual in zip(numbers, values) if expected != actual
    ]
    print(f"{arguments[0]}: {len(changes)} of {len(numbers)} changed {changes[:2]}")
    changed_count += len(changes)
report_failures("numbers with a changed value", changed_count)
