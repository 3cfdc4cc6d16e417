"""Steps: a device's first user blocks an author. The device then joins another user with a link code and discard=true.
That user follows the author and shares a group with them. With --control the first user blocks nobody.

Expected: discard erases the first user's data, so the device has the same blocks and entries as the primary within
60 s (DEV3, DEV2, B4).
Got: the device keeps the erased user's block. It lists the follow, but refuses the author's posts and hides their
group messages. The primary has no such block.
Cause, by reading: blocks are flags in the authors table, which replace_identity in
crates/shardfeed-node/src/app/identity/joining.rs does not clear. is_user_unused does not count them either.
"""

import sys

from driver import Node, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
primary, author, device = (Node(name, relay) for name in ("primary", "author", "device"))
primary.follow(author)
group_id = create_group(author, primary)
author.publish("post")
author.publish("message", group_id=group_id)
if "--control" not in sys.argv:
    device.call("PUT", f"/v1/blocks/{author.user_id}", {})
code = primary.call("POST", "/v1/devices/link-codes", {})["code"]
device.call("POST", "/v1/devices/join", {"code": code, "discard": True})
wait_until(lambda: device.get_group_state(group_id) == "member", "the device joins the group")
expected_texts = {"post", "message"}
poll_until(lambda: expected_texts <= device.get_texts(), 60)
for node in (primary, device):
    print(f"{node.name}: {len(node.list_all('blocks'))} blocks, texts {sorted(node.get_texts())}")
report_failures(
    "entries missing on the joined device after 60 s, of 2",
    len(expected_texts - device.get_texts()),
)
