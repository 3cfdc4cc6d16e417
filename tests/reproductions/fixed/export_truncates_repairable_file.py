"""Steps: a user posts a file of 3 MB, which the connected relay stores. One byte of the local copy changes. The user
exports while the relay is paused, and again after it has resumed. --control changes no byte.

Expected (API5, WEB3, FIL1): the first export does not wait for the relay and names the incomplete file. It starts the
repair, so a later export has the whole file without any other read.
Got: the first export waited for the download timeout of 7 s.
Cause: `write_part` in crates/shardfeed-node/src/api/export.rs read the rest of a damaged file as a download.
"""

import io
import os
import signal
import sys
import time
import zipfile

from driver import Node, poll_until, report_failures, wait_until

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


def export_file() -> tuple[bool, bool]:
    """Returns whether the archive has the whole file, and whether it names it as incomplete."""
    archive = zipfile.ZipFile(io.BytesIO(author.send_bytes("GET", "/v1/export")[1]))
    (name,) = (name for name in archive.namelist() if name.startswith("files/"))
    list_name = "missing or incomplete files.txt"
    is_named = list_name in archive.namelist() and name in archive.read(list_name).decode()
    return archive.read(name) == content, is_named


relay.process.send_signal(signal.SIGSTOP)
start = time.monotonic()
is_complete, is_named = export_file()
duration_s = time.monotonic() - start
relay.process.send_signal(signal.SIGCONT)
failures = {
    "waits for the relay": duration_s >= 5,
    "has a wrong list of incomplete files": is_complete == is_named,
    "is not repaired": not poll_until(lambda: export_file() == (True, False), 60),
}
print(failures)
report_failures("failed checks of the export, of 3", sum(failures.values()))
