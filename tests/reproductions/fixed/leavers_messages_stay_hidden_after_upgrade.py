"""Steps: under release 0.3.0, an offline admin lets only admins post. A member, who has not heard of that, writes 3 messages and
leaves. The admin connects and takes the handover. All nodes are upgraded, and a third member returns. With --control the upgrade
precedes the handover.

Expected (DUR8, DEL1): the admin and the third member show the 3 messages.
Got: no member shows them until the restriction is lifted.
Cause: the receiver of a handover did not witness them in 0.3.0, and the leaver has deleted its copy.
Needs SHARDFEED_BINARY_0_3_0.
"""

import os
import sys

from driver import (
    Node,
    create_group,
    exchange_messages,
    get_binary,
    poll_until,
    report_failures,
    wait_until,
)

earlier_binary = os.environ["SHARDFEED_BINARY_0_3_0"]
relay = Node("relay", flags=["--relay"], binary=earlier_binary)
admin, leaver, member = (
    Node(name, relay, binary=earlier_binary) for name in ("admin", "leaver", "member")
)
group_id = create_group(admin, leaver, member)
path = f"/v1/groups/{group_id}"
exchange_messages(admin, leaver, group_id)
member.stop()
admin.stop()
admin.start()
admin.call("PATCH", path, {"only_admins_post": True})
texts = {f"message {index}" for index in range(3)}
for text in texts:
    leaver.publish(text, group_id=group_id)
leaver.call("POST", f"{path}/leave", {})
if "--control" not in sys.argv:
    admin.add_peer(relay)
    wait_until(
        lambda: (
            leaver.user_id not in admin.list_member_ids(group_id)
            and leaver.call("GET", path)["waiting_for"] is None
        ),
        "the handover completes",
    )
for node in (admin, leaver, member, relay):
    node.stop()
    node.binary = get_binary("shardfeed")
relay.start()
for node in (admin, leaver, member):
    node.start(relay)


def count_missing_texts() -> int:
    return sum(len(texts - node.get_texts(group_id=group_id)) for node in (admin, member))


poll_until(lambda: count_missing_texts() == 0, 60)
report_failures("messages that the 2 members do not show, of 6", count_missing_texts())
