"""Steps: an offline device writes posts until a commit starts an automatic checkpoint. strace kills it at the checkpoint's fsync of
store.sqlite. One bit then flips in the last frame of store.sqlite-wal.

Expected (OPS9, DUR3): the node rebuilds the store, because the database has pages of that commit, and keeps all confirmed posts.
Got: it dropped the commit, and so read those pages together with earlier versions of the others.
Cause: the commit could not be told from an interrupted one.
"""

import contextlib
import subprocess
import time

from driver import Node, disable_compression, make_text, processes, report_figure, require

disable_compression()

device = Node("device")
time.sleep(3)
options = ["-f", "-qq", "-o", "/dev/null", "-P", device.directory / "store.sqlite"]
options += ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:signal=KILL"]
processes.append(subprocess.Popen(["strace", *options, "-p", str(device.process.pid)]))
time.sleep(2)
texts = set()
with contextlib.suppress(OSError):
    for _ in range(200):
        text = make_text(50_000)
        device.publish(text)
        texts.add(text)
require(len(texts) < 200, "no checkpoint started")
device.process.wait()

wal_path = device.directory / "store.sqlite-wal"
wal = bytearray(wal_path.read_bytes())
require(len(wal) >= 4 << 20, "the checkpoint was not an automatic one")
wal[-1] ^= 1
wal_path.write_bytes(wal)
device.start()
log_text = device.log_path.read_text()
is_dropped, missing = "is incomplete or damaged" in log_text, texts - device.get_texts()
report_figure(
    "commit dropped, posts lost", (is_dropped, len(missing)), not is_dropped and not missing
)
