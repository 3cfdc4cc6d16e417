"""Steps: a member reads the first 100 kB of 4 videos in a chat, as a player does for a preview. Their author goes offline.
The member requests /v1/export.
--control reads the whole videos.

Expected: API5, "only file downloads and people search wait for a peer", so the export takes under 5 s.

Got: it waits 7 s for each incomplete file, one after the other.

Cause (by reading): `format_entry` in crates/shardfeed-node/src/api/export.rs schedules every own or partly cached file,
and `write_part` opens each with `open_blob`, which searches the network.
"""

import os
import sys
import time
import urllib.request

from driver import OPENER, Node, create_group, report_figure, wait_until

IS_CONTROL = "--control" in sys.argv

author = Node("author")
member = Node("member", author)
group_id = create_group(author, member)
blob_ids = [author.publish_file(os.urandom(20 << 20), group_id)[1] for _ in range(4)]
wait_until(
    lambda: len(member.list_timeline(group_id=group_id)) == len(blob_ids), "the messages arrive"
)
headers = {"Authorization": f"Bearer {member.api['token']}"} | (
    {} if IS_CONTROL else {"Range": "bytes=0-99999"}
)
for blob_id in blob_ids:
    OPENER.open(
        urllib.request.Request(f"{member.api['url']}/v1/blobs/{blob_id}", headers=headers)
    ).read()
author.stop()

start = time.monotonic()
status, _ = member.send_bytes("GET", "/v1/export")
duration_s = time.monotonic() - start
report_figure("seconds for the export", round(duration_s, 1), status == 200 and duration_s < 5)
