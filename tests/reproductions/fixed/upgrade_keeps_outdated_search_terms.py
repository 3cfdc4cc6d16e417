"""Steps: release 0.2.0 indexes a post with "İstanbul" and an entry with text in the member `preview`.
The node is upgraded, and searches for both at once.

Expected: the first searches find both entries, and every entry that was found before.
"""

import os

from driver import Node, get_binary, report_failures

node = Node("node", binary=os.environ["SHARDFEED_BINARY_0_2_0"])
node.publish("İstanbul")
node.call("POST", "/v1/entries", {"purpose": "library", "content": {"preview": "oolong"}})
for _ in range(3):
    entries = [{"purpose": "posts", "content": {"text": "notice"}}] * 1000
    node.call("POST", "/v1/entries/batch", {"entries": entries})
    node.list_all("search", q="notice")  # Each search indexes a slice.
node.stop()
node.binary = get_binary("shardfeed")
node.start()
expected_counts = {"istanbul": 1, "oolong": 1, "notice": 3000}
report_failures(
    "searches with a wrong result",
    sum(len(node.list_all("search", q=text)) != count for text, count in expected_counts.items()),
)
