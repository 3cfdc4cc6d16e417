"""Steps: a user posts a file of 3 MB, which the connected relay stores. One byte of the local copy changes. The user
exports. --control changes no byte.

Expected (WEB3; FIL1, "every read is verified and damaged blocks are refetched"): the export has the whole file.
Got: the file ends at 98,304 bytes and is named in "missing or incomplete files.txt". 2 of 2 runs. An export 10 s later
is complete. This is a cost of the fix for API5 (export_waits_for_peers). Regression: at fc745e9 the first export is complete.
Cause (by reading): `read_blocks` in crates/shardfeed-node/src/api/export.rs stops at the first damaged block, and omits
the intact ones after it.
"""

import io
import os
import sys
import zipfile

from driver import Node, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
author = Node("author", relay)
content = b"A" * 64 + os.urandom(3_000_000)
_, blob_id = author.publish_file(content)
wait_until(lambda: author.count_stored_elsewhere() == 1, "the relay stores the file")
if "--control" not in sys.argv:
    path = next(author.directory.rglob(blob_id))
    data = bytearray(path.read_bytes())
    data[100_000] ^= 1
    path.write_bytes(data)


def export_file() -> bytes:
    archive = zipfile.ZipFile(io.BytesIO(author.send_bytes("GET", "/v1/export")[1]))
    print({item.filename: item.file_size for item in archive.infolist()})
    return b"".join(archive.read(name) for name in archive.namelist() if name.startswith("files/"))


report_failures("incomplete files in the export", int(export_file() != content))
