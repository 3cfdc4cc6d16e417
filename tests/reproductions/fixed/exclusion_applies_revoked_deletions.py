"""Steps: a user writes 5 group messages and a photo. The laptop, offline, revokes the phone, which then deletes all 6
through one member. The members sync, and the admin correctly keeps the 6. The admin excludes the user before it has
reviewed the late deletions. With --control the user stays.

Expected: the admin keeps the 6 messages and the file, because nobody approved the deletions. The member gets none
back, because nobody undid them (DUR3, DEV5, GRP3, B1).
Cause of the bug: members applied a revoked device's deletions as soon as its user was off the roster.
"""

import os
import sys
import time

from driver import (
    Node,
    create_group,
    disable_compression,
    link_device,
    report_failures,
    require,
    wait_until,
)

disable_compression()

relay = Node("relay", flags=["--relay"])
admin, laptop, member = (Node(name, relay) for name in ("admin", "laptop", "member"))
phone = link_device("phone", laptop, relay)
group_id = create_group(admin, laptop, member)
texts = {f"message {index}" for index in range(5)}
entry_ids = [laptop.publish(text, group_id=group_id)["entry_id"] for text in texts]
content = b"data" + os.urandom(10_000)
entry_ids.append(laptop.publish_file(content, group_id)[0])
texts.add("photo")
wait_until(
    lambda: all(texts <= node.get_texts() for node in (phone, member, admin)), "the messages arrive"
)
for node in (laptop, admin, relay):
    node.stop()
laptop.start()
laptop.call("DELETE", f"/v1/devices/{phone.get_device_id()}")
phone.add_peer(member)
for entry_id in entry_ids:
    phone.call("DELETE", f"/v1/entries/{entry_id}")
wait_until(lambda: not texts & member.get_texts(), "the member applies the deletions")
for node in (phone, member):
    node.stop()
relay.start()
laptop.add_peer(relay)
admin.start(relay)
# The admin must get the revocation before the deletions.
laptop.publish("revoked", group_id=group_id)
wait_until(lambda: "revoked" in admin.get_texts(), "the admin gets the revocation")
member.start(relay)
member.publish("after the revocation", group_id=group_id)
wait_until(
    lambda: all("after the revocation" in node.get_texts() for node in (laptop, admin)),
    "the members sync",
)
time.sleep(10)
require(
    texts <= admin.get_texts(),
    "precondition failed: the admin applied the deletions before the exclusion",
)
if "--control" not in sys.argv:
    admin.call("DELETE", f"/v1/groups/{group_id}/members/{laptop.user_id}")
time.sleep(15)
print(
    "holders of the file:",
    [node.name for node in (admin, laptop, member) if node.has_bytes_on_disk(content[:64])],
)
report_failures(
    "messages that the admin erased or the member got back, of 12",
    len(texts - admin.get_texts()) + len(texts & member.get_texts()),
)
