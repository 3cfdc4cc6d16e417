"""Steps: a user with 1 MB of posts recovers once and revokes the lost phone. Later the user recovers again, over a link
of 256 kbit/s, and follows another user every 2 s until the recovery is complete.
With --control the first recovery revoked nothing.

Expected: every follow succeeds (DEV7: the device can write at once; DUR7).
Got: from the arrival of the root until the end of the recovery, each gets 403 "this user is not on the roster of
group ...". The log has the same error from "cannot prepare a commit".
Cause, by reading: seal_group_content in crates/shardfeed-node/src/app/groups/content.rs copies the revocation into the
own-devices group. Under a delegation above 0 it bars every unconfirmed device, and this one has no certificate yet.
"""

import os
import sys
import time
import urllib.error

from driver import (
    SCRATCH,
    Node,
    ShapedProxy,
    make_text,
    recover_device,
    report_failures,
    wait_until,
)

relay = Node("relay", flags=["--relay"])
first = Node("first", relay)
phrase, first_id = first.get_phrase(), first.get_device_id()
entries = [{"purpose": "posts", "content": {"text": make_text(1000)}} for _ in range(1000)]
first.call("POST", "/v1/entries/batch", {"entries": entries})
wait_until(lambda: first.count_stored_elsewhere() == 1000, "the relay stores the posts")
first.kill()
second = recover_device("second", phrase, relay)
if "--control" not in sys.argv:
    second.call("DELETE", f"/v1/devices/{first_id}")
second.publish("post")
wait_until(lambda: "post" in second.get_stored_elsewhere_texts(), "the relay stores the new root")
second.kill()

flags = ("--recover-file", str(SCRATCH / "second.phrase"))
third = Node("third", ShapedProxy(relay, 256, 0.1), first_flags=flags)
call_count, errors = 0, []
while call_count < 45 and not third.get_status()["is_linked"]:
    call_count += 1
    try:
        third.call("PUT", f"/v1/follows/{os.urandom(32).hex()}", {})
    except urllib.error.HTTPError as error:
        errors.append((error.code, error.read().decode()))
    time.sleep(2)
print("first error:", errors[:1])
report_failures(f"refused follows, of {call_count}", len(errors))
