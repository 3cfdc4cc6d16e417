"""Steps: a relay has 100 MB of posts on a disk of 200 MiB, which is two thirds of its default budget. One byte of one
entry in store.sqlite is corrupted, and `shardfeed storage check` finds it. The relay is then restarted. The script
needs permission to create a mount namespace. With --control the disk has 600 MiB.

Expected (OPS9, STO7): the relay rebuilds its store, keeps its identity and answers GET /v1/status, both before and
after the restart. "An existing node also starts on a full disk."
Got: the rebuild fills the disk and fails. The process stays up, answers every call with status 500 "no such table:
key_values", and logs over 10,000 errors per second. It does not try again when space is freed. Every later start
exits with "the disk is full or not writable".
Cause: Store::rebuild in crates/shardfeed-store/src/recovery/mod.rs keeps the damaged file and writes a second copy,
through a WAL that salvage_data commits only every 50,000 positions; DiskFull is fatal. Store::reopen leaves an empty
in-memory database behind, whose errors are not StoreError::Damaged, so Engine::reset_after_rollback in
crates/shardfeed-node/src/engine/mod.rs never repeats the rebuild (by reading).
"""

import atexit
import os
import subprocess
import sys
import time

if "--in-namespace" not in sys.argv:
    os.execvp(
        "unshare",
        [
            "unshare",
            "--map-root-user",
            "--mount",
            sys.executable,
            "-B",
            *sys.argv,
            "--in-namespace",
        ],
    )

from driver import (
    SCRATCH,
    Node,
    disable_compression,
    make_text,
    poll_until,
    report_failures,
    wait_until,
)

disable_compression()

disk_path = SCRATCH / "relay"
disk_path.mkdir()
disk_size = "600m" if "--control" in sys.argv else "200m"
subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={disk_size}", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])

relay = Node("relay", flags=["--relay"])
relay_id = relay.user_id
member = Node("member", relay)
member.publish("corrupted", purpose="other")
for _ in range(100):
    entries = [{"purpose": "posts", "content": {"text": make_text(10_000)}} for _ in range(100)]
    member.call("POST", "/v1/entries/batch", {"entries": entries})
wait_until(lambda: relay.get_status()["entry_count"] > 10_000, "the relay stores the posts")
print("storage:", relay.call("GET", "/v1/storage"))
member.stop()
relay.stop()
store_path = relay.directory / "store.sqlite"
with open(store_path, "r+b") as store_file:
    store_file.seek(store_path.read_bytes().index(b'"corrupted"') + 1)
    store_file.write(b"C")
relay.start()
print("storage check:", relay.run_command("storage", "check").stderr.strip())

failure_count = 0
log_bytes, start = relay.log_path.stat().st_size, time.monotonic()
if not poll_until(lambda: relay.send_bytes("GET", "/v1/status")[0] == 200, 15):
    failure_count += 1
    print("GET /v1/status:", relay.send_bytes("GET", "/v1/status"))
    print(
        f"log growth: {(relay.log_path.stat().st_size - log_bytes) / (time.monotonic() - start) / 1e6:.1f} MB/s"
    )
relay.stop()
try:
    relay.start()
    failure_count += relay.user_id != relay_id
except SystemExit:
    failure_count += 1
report_failures("states in which the relay is unusable, of 2 (running, restarted)", failure_count)
