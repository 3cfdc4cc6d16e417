"""Steps: a member writes three messages, and an admin hides the first. The only client polls with `resume` and reads the other two. The
admin shows the first again and blocks its author. The client polls past another message, and the admin unblocks the author.
With --control the client also polls before the block.

Expected: API8. The client gets each message once.
Got: it gets the second and the third message twice, although no cursor passed them while they were hidden. 7a91121 repeats none, and
skips the first.
Cause: record_unread_entry in crates/shardfeed-store/src/query/delayed.rs (b9771a2) lowers the shown length of the whole log. A delayed
entry has a later position than its successors, so delay_entries gives those new positions too.
"""

import sys
from collections import Counter

from driver import Node, create_group, report_figure, wait_until

admin = Node("admin")
author = Node("author", admin)
group_id = create_group(admin, author)
texts = ["first", "second", "third"]
entry_ids = [author.publish(text, group_id=group_id)["entry_id"] for text in texts]
wait_until(lambda: admin.get_texts(group_id=group_id) == set(texts), "the messages arrive")
counts, query = Counter(), f"/v1/entries?group_id={group_id}&order=arrival"


def read_messages(cursor: str | None) -> str:
    page = admin.call("GET", query + (f"&after={cursor}" if cursor else ""))
    counts.update(entry["content"]["text"] for entry in page["entries"])
    return page["resume"]


hiding_path = f"/v1/groups/{group_id}/hidden/entries/{entry_ids[0]}"
admin.call("PUT", hiding_path, {})
cursor = read_messages(None)
admin.call("DELETE", hiding_path)
if "--control" in sys.argv:
    cursor = read_messages(cursor)
admin.call("PUT", f"/v1/blocks/{author.user_id}", {})
admin.publish("during the block", group_id=group_id)
cursor = read_messages(cursor)
admin.call("DELETE", f"/v1/blocks/{author.user_id}")
read_messages(cursor)
read_counts = {text: counts[text] for text in texts}
report_figure("reads of each message", read_counts, set(read_counts.values()) == {1})
