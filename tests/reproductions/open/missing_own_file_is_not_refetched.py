"""Steps: an author sends a public and a private file, and the relay, which is also the mirror, confirms both. While the
author's node is stopped, another program removes the files in its blobs/own. The node restarts and stays connected for
60 s. The relay then stops, and the author downloads both files. With --control, nothing is removed.

Expected: the author's devices keep all files (FIL2), so the node fetches both from the relay.

Got: it fetches neither, and both downloads fail. `doctor` and `storage check` report nothing about them. The only
copies are on the relay, which may evict them.

Cause (by reading): `start_attempt` in crates/shardfeed-node/src/engine/files/replication.rs takes any missing own file
that has a keeper for one that the user removed with DELETE /v1/blobs. `delete_file` in downloads.rs records nothing
that would distinguish the two cases.
"""

import os
import sys

from driver import Node, create_group, poll_until, report_failures, set_mirror, wait_until

IS_CONTROL = "--control" in sys.argv

relay = Node("relay", flags=["--relay"])
author = Node("author", relay)
group_id = create_group(author)
set_mirror(author, group_id, relay)
contents = {}
for target_id in (None, group_id):
    content = b"data" + os.urandom(300_000)
    contents[author.publish_file(content, target_id)[1]] = content
wait_until(
    lambda: author.count_stored_elsewhere() + author.count_stored_elsewhere(group_id=group_id) == 2,
    "the relay confirms both files",
)

author.stop()
own_paths = [author.directory / "blobs" / "own" / blob_id for blob_id in contents]
if not IS_CONTROL:
    for path in own_paths:
        path.unlink()
author.start(relay)
wait_until(author.is_synced, "the author reconnects")
print("exit status of storage check:", author.run_command("storage", "check").returncode)
poll_until(lambda: all(path.exists() for path in own_paths))
print("problems that doctor reports:", sorted(author.list_doctor_problems()))
relay.stop()

missing_count = sum(
    author.download_file(blob_id, author) != content for blob_id, content in contents.items()
)
report_failures("own files that the author's device lacks, of 2", missing_count)
