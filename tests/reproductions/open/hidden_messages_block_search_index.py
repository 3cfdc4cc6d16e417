"""Steps: a member writes 40 messages, and the admin hides them. The admin writes 2,000 more and searches once, so the
index is built. It then shows one of the 40 again and searches for it. With --control, it hides only that one.

Expected: the search finds the message, which the node lists again (STO8, GRP11).
Got: the search never finds it, also after a restart.
Cause: crates/shardfeed-node/src/app/feed/indexer.rs, reindex_sealed_entries (by reading). A hidden message is indexed as
Relation::Sealed. Each pass reads the same 16 sealed entries and reports the index complete if none of them opens, so 16
hidden messages block all others. By reading, that includes messages whose epoch key arrived after them.
"""

import sys
import time

from driver import Node, create_group, poll_until, report_failures, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
admin, member = Node("admin", relay), Node("member", relay)
group_id = create_group(admin, member)
path = f"/v1/groups/{group_id}/hidden/entries"
entry_ids = [
    member.publish(f"harvest {index}", group_id=group_id)["entry_id"] for index in range(40)
]
wait_until(lambda: len(admin.get_texts()) == 40, "the messages arrive")
for entry_id in [entry_ids[20]] if is_control else entry_ids:
    admin.call("PUT", f"{path}/{entry_id}", {})
for _ in range(2):
    entries = [
        {"group_id": group_id, "content": {"text": f"notice {index}"}} for index in range(1000)
    ]
    admin.call("POST", "/v1/entries/batch", {"entries": entries})
admin.list_all("search", q="harvest")
time.sleep(10)


def is_message_found() -> bool:
    return any(
        entry["entry_id"] == entry_ids[20] for entry in admin.list_all("search", q="harvest")
    )


admin.call("DELETE", f"{path}/{entry_ids[20]}")
wait_until(lambda: "harvest 20" in admin.get_texts(), "the message is listed again")
if not poll_until(is_message_found, 30):
    admin.stop()
    admin.start(relay)
report_failures(
    "listed messages that the search omits, of 1", int(not poll_until(is_message_found, 30))
)
