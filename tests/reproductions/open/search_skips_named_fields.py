"""Steps: an app publishes entries of its own purpose, with text in the members `preview`, `target` and `author_name`.
--control uses other member names.

Expected: STO8, a search returns "the entries whose strings contain every word".

Got: none of the three is found.

Cause (by reading): `extract_text` in crates/shardfeed-node/src/app/feed/terms.rs omits seven member names at any depth
and in any purpose. The documents do not say so.
"""

import sys

from driver import Node, report_figure

IS_CONTROL = "--control" in sys.argv

node = Node("node")
for name in (
    ("summary", "destination", "writer") if IS_CONTROL else ("preview", "target", "author_name")
):
    node.call("POST", "/v1/entries", {"purpose": "library", "content": {name: "oolong"}})
result_count = len(node.list_all("search", q="oolong"))
report_figure("search results, expected 3", result_count, result_count == 3)
