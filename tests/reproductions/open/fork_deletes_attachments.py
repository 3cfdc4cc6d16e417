"""Steps: an author publishes a public photo and a group photo, and both become stored_elsewhere. The author's disk is
rolled back to before them. Still offline, the author writes one post and one group message, and then reconnects.
With --control the author reconnects without writing, so no log forks.

Expected: both photos can still be downloaded. Nobody deleted their entries, which every node holds and lists on a
branch (DUR3, DUR5, FIL3).
Got: the relay and the member delete the only copies of both files when they learn of the fork.
Cause, by reading: truncate_log in crates/shardfeed-store/src/replica/forks.rs moves the entries to a branch row.
release_log_references in crates/shardfeed-node/src/app/attachments/release.rs looks them up only in the log's own row.
"""

import os
import shutil
import sys
import time

from driver import Node, create_group, poll_until, report_failures, require, wait_until

relay = Node("relay", flags=["--relay"])
author, member = Node("author", relay), Node("member", relay)
member.follow(author)
group_id = create_group(author, member)
targets = [{"purpose": "posts"}, {"group_id": group_id}]
log_ids = [
    author.publish(f"first {index}", **target)["log_id"] for index, target in enumerate(targets)
]
wait_until(
    lambda: {"first 0", "first 1"} <= member.get_texts(), "the member lists the first entries"
)
author.stop()
snapshot = author.read_files()
author.start(relay)
files = {}
for file_group_id in (None, group_id):
    content = os.urandom(100_000)
    files[author.publish_file(content, file_group_id)[1]] = content
wait_until(
    lambda: (
        "photo"
        in author.get_stored_elsewhere_texts()
        & author.get_stored_elsewhere_texts(group_id=group_id)
    ),
    "both photos are stored elsewhere",
)
author.stop()
for path in author.directory.glob("store.sqlite*"):
    path.write_bytes(snapshot.get(path, b""))
shutil.rmtree(author.directory / "blobs")
author.start()
if "--control" in sys.argv:
    author.add_peer(relay)
else:
    require(
        [author.publish("second", **target)["log_id"] for target in targets] == log_ids,
        "precondition failed: the author started new logs",
    )
    author.add_peer(relay)
    wait_until(lambda: len(member.list_all("forks")) >= 2, "the member flags both forks")
    for log_id in log_ids:
        entries = member.call("GET", f"/v1/forks/{log_id}/entries")["entries"]
        print("branch entries on the member:", [entry["content"]["text"] for entry in entries])
time.sleep(10)


def count_missing_files() -> int:
    return sum(
        member.download_file(blob_id, author) != content for blob_id, content in files.items()
    )


poll_until(lambda: count_missing_files() == 0, 20)
for content in files.values():
    print(
        "holders:",
        [
            node.name
            for node in (author, member, relay)
            if node.has_bytes_on_disk(content[5000:5064])
        ],
    )
report_failures("confirmed photos that cannot be downloaded, of 2", count_missing_files())
