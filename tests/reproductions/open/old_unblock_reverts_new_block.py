"""Steps: a user blocks and unblocks one user, and follows and unfollows another. The phone is lost. A replacement
starts from the phrase without a connection, blocks the first user and follows the second. It then reaches the relay.
With --control the lost phone never changed these settings.

Expected: the confirmed block and follow stay, because nobody removed them afterwards (DUR3, DEV7).
Got: the older unblock and unfollow silently replace both. A newly linked device, a restored backup and a device that
was offline lose their changes in the same way.
Cause, by reading: share_setting in crates/shardfeed-node/src/app/groups/shared_state.rs sets the version to the
locally stored one plus 1, or 0. The longer history of a register wins, not the later change.
"""

import sys
import time

from driver import SCRATCH, Node, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
phone, friend, blocked = (Node(name, relay) for name in ("phone", "friend", "blocked"))
phrase_path = SCRATCH / "phrase"
phrase_path.write_text(phone.get_phrase())
paths = {"follows": f"/v1/follows/{friend.user_id}", "blocks": f"/v1/blocks/{blocked.user_id}"}
if "--control" not in sys.argv:
    for path in paths.values():
        phone.call("PUT", path, {})
        phone.call("DELETE", path)
phone.publish("post")
wait_until(lambda: phone.count_stored_elsewhere() == 1, "the relay stores the phone's logs")
phone.kill()
time.sleep(3)
replacement = Node("replacement", first_flags=("--recover-file", str(phrase_path)))
for path in paths.values():
    replacement.call("PUT", path, {})
replacement.add_peer(relay)
wait_until(lambda: replacement.get_status()["is_linked"], "the recovery completes")
time.sleep(5)


def list_reverted_settings() -> list[str]:
    return [resource for resource in paths if not replacement.list_all(resource)]


poll_until(lambda: not list_reverted_settings(), 20)
print("reverted:", list_reverted_settings())
report_failures(
    "confirmed settings that an older change reverted, of 2", len(list_reverted_settings())
)
