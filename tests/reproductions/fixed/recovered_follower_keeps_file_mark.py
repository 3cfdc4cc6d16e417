"""Steps: in two networks without a relay, the only follower's phone keeps an author's public photo. In the first, that
phone is lost, and its user recovers by phrase and revokes it. In the second, it is restored from a backup that predates
the follow. All nodes stay connected for 70 s. With --control, neither happens.

Expected: stored_elsewhere clears when the holder is removed or restored, or another node keeps the photo (DUR5, DUR6).
Got: both posts stay marked although only the author holds the photo, in 2 of 2 runs. fc745e9 fails too. The first
sequence passes for a group member.
Cause: by reading, handle_social_topic_synced in crates/shardfeed-node/src/app/social/losses.rs sends a notice only if
is_rolled_back and is_followed hold. No device sends one after a revocation, and the author never checks a
Keeper::Device again.
"""

import os
import sys
import time

from driver import (
    SCRATCH,
    Node,
    link_device,
    poll_until,
    recover_device,
    report_failures,
    require,
    wait_until,
)

is_control = "--control" in sys.argv


def confirm_photo(author: Node, follower: Node) -> None:
    follower.follow(author)
    author.publish_file(b"data" + os.urandom(200_000))
    wait_until(lambda: author.count_stored_elsewhere() == 1, f"{follower.name} confirms the photo")
    time.sleep(2)


def is_mark_false(author: Node, other_nodes: list[Node]) -> bool:
    is_held = any(any(node.directory.glob("blobs/*/*")) for node in other_nodes)
    return author.count_stored_elsewhere() == 1 and not is_held


first_author = Node("first_author")
phone = Node("phone", first_author)
confirm_photo(first_author, phone)
tablet = link_device("tablet", phone, first_author)
if not is_control:
    phrase, device_id = phone.get_phrase(), phone.get_device_id()
    time.sleep(3)
    phone.kill()
    phone = recover_device("new_phone", phrase, first_author, tablet)
    require(
        phone.run_command("device", "revoke", device_id).returncode == 0, "device revoke failed"
    )

second_author = Node("second_author")
follower = Node("follower", second_author)
follower.call("POST", "/v1/backups", {"output_directory": str(SCRATCH / "backup")})
confirm_photo(second_author, follower)
follower.stop()
if not is_control:
    follower.directory = SCRATCH / "backup"
follower.start(second_author)

cases = {"recovered": (first_author, [phone, tablet]), "restored": (second_author, [follower])}
poll_until(lambda: not any(is_mark_false(*case) for case in cases.values()), 70)
failed_names = [name for name, case in cases.items() if is_mark_false(*case)]
print("cases with a false mark:", failed_names)
report_failures("photos marked stored_elsewhere that no other node holds, of 2", len(failed_names))
