"""Steps: a node with a full disk forwards between an admin and a reader. It is the group's mirror, or a member's phone.
The admin invites one user, or excludes one, and then writes to that group and to an unrelated group that the full node
is not in. --control leaves out the change of membership. The script needs permission to create a mount namespace.

Expected (B4, DEL1): both messages arrive within 60 s, as one does before the change of membership.
Got: the full node closes all links 43 to 94 times in 85 s. After an invitation neither message arrives; after an
exclusion the group's own does not. 8 of 8 networks in 2 runs. fc745e9 fails earlier, at the first message.
Cause (by reading): only LocalRefusals::import_batches refuses data on a full disk. App::apply_transfer in
crates/shardfeed-node/src/app/control/admission.rs imports membership batches of a control session directly, so each
reconnection ends in Engine::reset_after_rollback. The imports in app/handover/ are direct too.
"""

import atexit
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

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

from driver import SCRATCH, Node, create_group, poll_until, report_failures, set_mirror, wait_until

IS_CONTROL = "--control" in sys.argv


def start_on_small_disk(name: str, *peers, **options) -> Node:
    (SCRATCH / name).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", SCRATCH / name], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", SCRATCH / name])
    return Node(name, *peers, **options)


def is_message_undelivered(case: str) -> bool:
    if case.startswith("phone"):
        relay = Node(f"relay_{case}", flags=["--relay"])
        full_node = start_on_small_disk(case, relay)
    else:
        relay = full_node = start_on_small_disk(case, flags=["--relay"])
    admin, reader, other = (
        Node(f"admin_{case}", relay),
        Node(f"reader_{case}", full_node),
        Node(f"other_{case}", relay),
    )
    members = (
        [reader] + [full_node] * (full_node is not relay) + [other] * case.endswith("exclusion")
    )
    group_id, unrelated_group_id = create_group(admin, *members), create_group(admin, reader)
    if case.startswith("mirror"):
        set_mirror(admin, group_id, relay)
    time.sleep(5)
    full_node.stop()  # This deletes the WAL, whose allocated blocks would take a few more commits.
    (full_node.directory / "filler").write_bytes(bytes(shutil.disk_usage(full_node.directory).free))
    full_node.start(*[relay] * (full_node is not relay))
    admin.publish("before", group_id=group_id)
    wait_until(
        lambda: "before" in reader.get_texts(), f"{case}: the full node forwards the first message"
    )
    if not IS_CONTROL and case.endswith("exclusion"):
        admin.call("DELETE", f"/v1/groups/{group_id}/members/{other.user_id}")
    elif not IS_CONTROL:
        admin.call("POST", f"/v1/groups/{group_id}/members", {"user_id": other.user_id})
    time.sleep(10)
    admin.publish("same group", group_id=group_id)
    admin.publish("unrelated group", group_id=unrelated_group_id)
    texts = {"same group", "unrelated group"}
    is_delivered = poll_until(lambda: time.sleep(0.5) or texts <= reader.get_texts(), 75)
    reset_count = full_node.log_path.read_text().count("closing all links")
    print(
        f"{case}: missing {sorted(texts - reader.get_texts())}, closed all links {reset_count} times"
    )
    return not is_delivered


CASES = ("phone_exclusion", "phone_invitation", "mirror_exclusion", "mirror_invitation")
failure_count = sum(ThreadPoolExecutor(len(CASES)).map(is_message_undelivered, CASES))
report_failures(f"networks with undelivered messages after 75 s, of {len(CASES)}", failure_count)
