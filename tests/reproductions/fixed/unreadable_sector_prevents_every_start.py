"""Steps: a device has 40 posts, which its relay holds too. It is killed, and one 4 KiB sector of its store becomes unreadable:
a preloaded library, which the script compiles with `cc`, fails each read of that range with EIO, as a disk does. The sector is
in the middle of store.sqlite-wal or, with --header, the first one of store.sqlite after a clean stop. The node is started three times.
With --control the same sector is readable and has zeros.

Expected (OPS9; storage.md: "A start checks the write-ahead log, the schema and the keys", and only for reads that "fail temporarily"
the node stops): the node rebuilds the store and lists all posts, as it does for any other unreadable sector of store.sqlite.
Got: every start exits with "cannot access store.sqlite-wal: Input/output error" or "database failure: disk I/O error", although
store.keys and every other sector are readable. No command salvages the store, and `backup` needs a running node. Any sector of the WAL
has this effect, also the last one. An operator who deletes the WAL to get the node up loses all commits since the last checkpoint.
Cause: Wal::from_reader in crates/shardfeed-store/src/wal.rs passes a read error on, so check_wal and Store::create_from_damaged fail with
StoreError::Io. For the header, Connection::open fails with SQLITE_IOERR_CORRUPTFS, which error.rs does not map to Damaged;
Store::open_damaged in recovery/rebuild.rs opens the file the same way.
"""

import os
import subprocess
import sys

from driver import (
    SCRATCH,
    Node,
    disable_compression,
    make_text,
    poll_until,
    processes,
    report_figure,
    wait_until,
)

disable_compression()

SECTOR_BYTES = 4096
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static ssize_t limit_length(int fd, off_t offset, size_t length) {
    struct stat status;
    off_t start = atoll(getenv("BAD_OFFSET"));
    if (fstat(fd, &status) || !S_ISREG(status.st_mode) || status.st_ino != strtoull(getenv("BAD_INODE"), 0, 10)) return length;
    if (offset < 0) offset = lseek(fd, 0, SEEK_CUR);
    if (offset >= status.st_size || offset + length <= start || offset >= start + 4096) return length;
    if (offset < start) return start - offset;
    errno = EIO;
    return -1;
}
ssize_t read(int fd, void *buffer, size_t length) {
    ssize_t count = limit_length(fd, -1, length);
    return count < 0 ? -1 : syscall(SYS_read, fd, buffer, count);
}
ssize_t pread64(int fd, void *buffer, size_t length, off_t offset) {
    ssize_t count = limit_length(fd, offset, length);
    return count < 0 ? -1 : syscall(SYS_pread64, fd, buffer, count, offset);
}
ssize_t pread(int fd, void *buffer, size_t length, off_t offset) { return pread64(fd, buffer, length, offset); }
"""

library_path = SCRATCH / "unreadable_sector.so"
command = ["cc", "-shared", "-fPIC", "-o", library_path, "-x", "c", "-"]
subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)

relay = Node("relay", flags=["--relay"])
device = Node("device", relay)
texts = {make_text(2_000) for _ in range(40)}
for text in texts:
    device.publish(text)
wait_until(lambda: device.count_stored_elsewhere() == len(texts), "the relay holds the posts")
if "--header" in sys.argv:
    device.stop()
    path, offset = device.directory / "store.sqlite", 0
else:
    device.kill()
    path = device.directory / "store.sqlite-wal"
    offset = path.stat().st_size // 2 // SECTOR_BYTES * SECTOR_BYTES

environment = dict(os.environ)
if "--control" in sys.argv:
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(bytes(SECTOR_BYTES))
else:
    environment |= {
        "LD_PRELOAD": str(library_path),
        "BAD_INODE": str(path.stat().st_ino),
        "BAD_OFFSET": str(offset),
    }

api_path = device.directory / "api.json"
api_path.unlink(missing_ok=True)
command = [device.binary, "run", "--data-dir", device.directory, "--no-discovery"]
command += ["--listen", device.address, "--api", "127.0.0.1:0"]
for _ in range(3):
    with open(device.log_path, "w") as log_file:
        process = subprocess.Popen(command, stderr=log_file, env=environment)
    processes.append(process)
    # A rebuild waits 10 s for each check of an unreadable sector.
    wait_until(
        lambda process=process: api_path.exists() or process.poll() is not None,
        "the start ends",
        90,
    )
    if api_path.exists():
        break
    print("start:", device.log_path.read_text().splitlines()[-1])
else:
    report_figure("the node starts", False, False)
process.terminate()
process.wait()
device.start(relay)
has_posts = poll_until(lambda: device.get_texts() >= texts)
report_figure("the node starts and lists all posts", has_posts, has_posts)
