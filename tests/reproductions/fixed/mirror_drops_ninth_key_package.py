"""Steps: a member leaves a mirrored group. Each of 13 members loses its link just after it learns of that, and writes a
message, so each starts its own epoch. Each then connects to the mirror alone and stops once its message is
stored_elsewhere. Another member connects. With --control, there are 6 authors.

Expected: that member reads all 13 messages, because a mirror never confirms one without its key package (MIR5, MIR1,
DUR5, B1).
Got: it cannot open 5 of them and waits for "key" (2 of 2 runs; the control passes 1 of 1). The mirror has deleted
their keys, so they are unreadable until a device with those keys returns. If each author stays 4 s after its
receipt, all 13 open.
Cause: crates/shardfeed-node/src/app/mirrors/key_packages.rs, store_key_package, truncates a partition to
MAX_CONCURRENT_PACKAGES = 8 and keeps the dropped epochs in EPOCHS_RECORD. open_key_packages has the same limit (by
reading).
"""

import sys
import time

from driver import (
    Node,
    Proxy,
    create_group,
    poll_until,
    report_failures,
    require,
    set_mirror,
    wait_until,
)

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
proxy = Proxy(relay)
authors = [Node(f"author{index}", proxy) for index in range(6 if is_control else 13)]
leavers, reader = [Node(f"leaver{index}", relay) for index in range(5)], Node("reader", relay)
group_id = create_group(*authors, *leavers, reader)
path = f"/v1/groups/{group_id}"
set_mirror(authors[0], group_id, relay)
time.sleep(5)
for node in (reader, *authors, *leavers):
    node.stop()

# If one author's random rekey delay ends before its link is cut, the later authors use its epoch. The next leaver retries.
for leaver in leavers:
    leaver.start(relay)
    wait_until(leaver.is_synced, "the leaver syncs")
    time.sleep(1)
    leaver.call("POST", f"{path}/leave-and-delete", {})
    wait_until(
        lambda leaver=leaver: leaver.user_id not in relay.list_member_ids(group_id),
        "the mirror stores the departure",
    )
    time.sleep(2)
    leaver.stop()
    epoch_ids = set()
    for author in authors:
        proxy.enabled = True
        author.start(proxy)
        deadline = time.monotonic() + 60
        while leaver.user_id in author.list_member_ids(group_id):
            require(
                time.monotonic() < deadline,
                f"timeout after 60 s: {author.name} learns of the departure",
            )
            time.sleep(0.005)
        proxy.disable()
        author.publish(f"{author.name} {leaver.name}", group_id=group_id)
        epoch_ids.add(author.call("GET", path)["epoch_id"])
        author.stop()
    if len(epoch_ids) == len(authors):
        break
print("concurrent epochs:", len(epoch_ids))
require(len(epoch_ids) == len(authors), "precondition failed: some authors share an epoch")
for author in authors:
    author.start(relay)
    text = f"{author.name} {leaver.name}"
    wait_until(
        lambda text=text, author=author: (
            text in author.get_stored_elsewhere_texts(group_id=group_id)
        ),
        f"the mirror confirms {text}",
    )
    author.stop()

texts = {f"{author.name} {leaver.name}" for author in authors}
reader.start(relay)
poll_until(lambda: texts <= reader.get_texts(), 65)
print("the reader waits for:", reader.call("GET", path)["waiting_for"])
report_failures(
    f"confirmed messages that the reader cannot open, of {len(texts)}",
    len(texts - reader.get_texts()),
)
