"""Steps: two users share a group with a mirror. The first user's tablet sends a file to it. The tablet is then handed to
the second user: POST /v1/devices/join with `discard`. Later the first user deletes the message on a phone. --control
links a new device to the second user instead, and examines that one.

Expected: SEC8 and DEV3, the erased account's upload stays deleted; FIL3, no copy outlives the message.

Got: 3 of 3 runs fail, and the control passes. The join deletes the file, but the tablet fetches it into blobs/own again
without any request, and keeps it after the message's deletion.

Cause (by reading): `replace_identity` in crates/shardfeed-node/src/app/identity/ retains every "volatile/" namespace,
so the former user's file references, with `is_own` set, survive and are never released.
"""

import os
import sys
import time

from driver import (
    Node,
    create_group,
    disable_compression,
    link_device,
    poll_until,
    report_failures,
    require,
    set_mirror,
    wait_until,
)

disable_compression()

IS_CONTROL = "--control" in sys.argv
FILE_CONTENT = b"document" + os.urandom(20_000)

relay = Node("relay", flags=["--relay"])
first_user, second_user = Node("first_user", relay), Node("second_user", relay)
tablet = link_device("tablet", first_user, relay)
group_id = create_group(second_user, first_user)
set_mirror(second_user, group_id, relay)
wait_until(lambda: tablet.get_group_state(group_id) == "member", "the tablet joins")
entry_id, _ = tablet.publish_file(FILE_CONTENT, group_id)
wait_until(lambda: tablet.count_stored_elsewhere(group_id=group_id), "the file is stored elsewhere")
time.sleep(5)

if IS_CONTROL:
    tablet = link_device("new_tablet", second_user, relay)
else:
    code = second_user.call("POST", "/v1/devices/link-codes", {})["code"]
    tablet.call("POST", "/v1/devices/join", {"code": code, "discard": True})
require(tablet.get_status()["user_id"] == second_user.user_id, "the tablet did not change its user")
wait_until(lambda: "photo" in tablet.get_texts(), "the tablet has the group's history")
is_refetched = poll_until(lambda: any((tablet.directory / "blobs/own").glob("*")), 30)
first_user.call("DELETE", f"/v1/entries/{entry_id}")
wait_until(lambda: "photo" not in tablet.get_texts(), "the deletion arrives")
time.sleep(10)
results = {
    "in blobs/own": is_refetched,
    "on disk after the deletion": tablet.has_bytes_on_disk(FILE_CONTENT),
}
print(results)
report_failures("remains of the erased account's file", sum(results.values()))
