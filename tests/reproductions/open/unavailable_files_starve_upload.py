"""Steps: a user's laptop sends 150 photos to a group whose mirror has a quota of 1 MiB, so about 120 of them are only
on the laptop. The laptop goes offline. The user's phone gets the messages, posts a photo while offline, and restarts.
It then connects to the relay twice, for 65 s each. With --control, the quota is 100 MiB.

Expected: the relay keeps the new photo (FIL2), so a follower can download it while the phone is offline.
Got: the phone never offers it, although the link is idle.
Cause: by reading, in crates/shardfeed-node/src/engine/files/replication.rs fetches and uploads share
ACTIVE_TASK_COUNT_MAX (4) slots, and a fetch without a holder takes one for 7 s. After a start, select_due_task orders
tasks by key instead of age, and advance_replication resets every failure_count at each new link, so each connection
repeats the same failing fetches first.
"""

import os
import sys
import time

from driver import (
    Node,
    Proxy,
    create_group,
    link_device,
    poll_until,
    report_failures,
    set_mirror,
    wait_until,
)

relay = Node(
    "relay", flags=["--relay", "--mirror-quota-mib", "100" if "--control" in sys.argv else "1"]
)
proxy = Proxy(relay)
laptop = Node("laptop", relay)
phone = link_device("phone", laptop, proxy)
group_id = create_group(laptop)
set_mirror(laptop, group_id, relay)
wait_until(lambda: phone.get_group_state(group_id) == "member", "phone joins the group")
phone.stop()
for _ in range(150):
    laptop.publish_file(b"data" + os.urandom(30_000), group_id)
time.sleep(5)
laptop.stop()
phone.start(proxy)
wait_until(lambda: len(phone.list_timeline(group_id=group_id)) == 150, "phone gets 150 messages")

proxy.disable()
photo = b"data" + os.urandom(30_000)
_, blob_id = phone.publish_file(photo)
phone.stop()
proxy.enabled = True
phone.start(proxy)
for connection_number in (1, 2):
    wait_until(phone.is_synced, "phone syncs")
    is_confirmed = poll_until(lambda: phone.count_stored_elsewhere(author=phone.user_id) == 1, 65)
    print(f"confirmed in connection {connection_number}: {is_confirmed}")
    proxy.disable()
    time.sleep(1)
    proxy.enabled = True
phone.stop()
follower = Node("follower", relay)
follower.follow(phone)
wait_until(lambda: "photo" in follower.get_texts(), "follower gets the post")
report_failures(
    "new photos that the relay lacks, of 1", int(follower.download_file(blob_id, phone) != photo)
)
