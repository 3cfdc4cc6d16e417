"""Steps: under release 0.3.0 and without a relay, the phone of an author's only follower keeps a public photo and a group photo. All
nodes are upgraded. The phone is then lost, and its user's laptop, which was off meanwhile, revokes it. The laptop and the author stay
connected for 70 s. With --control the photos are published after the upgrade.

Expected (DUR5, DUR6, FIL2, OPS11; CHANGELOG: "stored_elsewhere clears when a keeper loses the data, which is then sent again"):
each mark clears, or the laptop gets the photo.
Got: the public photo's mark stays although only the author holds the photo, and it is never offered again.
Cause: a confirmation from before store 4 is a bare Keeper::Device without a row in "volatile/files/readers"
(crates/shardfeed-node/src/app/attachments/readers.rs), so list_reader_tags omits it and no inventory is ever compared. No
migration discards these confirmations.
Needs SHARDFEED_BINARY_0_3_0.
"""

import os
import sys
import time

from driver import (
    Node,
    create_group,
    disable_compression,
    get_binary,
    link_device,
    poll_until,
    report_failures,
    require,
    wait_until,
)

disable_compression()

earlier_binary = os.environ.get("SHARDFEED_BINARY_0_3_0")
require(earlier_binary, "SHARDFEED_BINARY_0_3_0 is not set")
author = Node("author", binary=earlier_binary)
laptop = Node("laptop", author, binary=earlier_binary)
keeper = link_device("phone", laptop, author, binary=earlier_binary)
group_id = create_group(author, laptop)
laptop.follow(author)
wait_until(
    lambda: keeper.get_group_state(group_id) == "member" and keeper.list_all("follows"),
    "the phone syncs",
)
laptop.stop()
photos = {"public": b"data" + os.urandom(200_000), "group": b"data" + os.urandom(200_000)}
queries = {"public": {"author": author.user_id}, "group": {"group_id": group_id}}


def publish_photos() -> None:
    author.publish_file(photos["public"])
    author.publish_file(photos["group"], group_id)
    wait_until(
        lambda: all(author.count_stored_elsewhere(**query) == 1 for query in queries.values()),
        "the keeper confirms both photos",
    )
    time.sleep(2)


def list_false_marks(holder: Node) -> list[str]:
    return [
        name
        for name, query in queries.items()
        if author.count_stored_elsewhere(**query) == 1
        and not holder.has_bytes_on_disk(photos[name][:1000])
    ]


if "--control" not in sys.argv:
    publish_photos()
for node in (author, keeper, laptop):
    node.stop()
    node.binary = get_binary("shardfeed")
author.start()
keeper.start(author)
if "--control" in sys.argv:
    publish_photos()
time.sleep(10)
require(not list_false_marks(keeper), "the phone lacks a photo before its loss")
phone_id = keeper.get_device_id()
keeper.kill()
laptop.start(author)
wait_until(laptop.is_synced, "the laptop syncs")
time.sleep(3)
laptop.call("DELETE", f"/v1/devices/{phone_id}")
poll_until(lambda: not list_false_marks(laptop), 70)
false_marks = list_false_marks(laptop)
print("false marks:", false_marks)
report_failures("photos marked stored_elsewhere that no other node holds, of 2", len(false_marks))
