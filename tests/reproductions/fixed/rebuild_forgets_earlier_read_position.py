"""Steps: under release 0.1.0, a member marks a chat as read, and then gets one more message. It is upgraded, and later rebuilds its store
because of one wrong bit in the file header. An argument such as 0_2_0 selects another release.

Expected (OPS9, OPS11): one message is unread, as before the rebuild.
Got: all four are.
Cause: that release recorded only an arrival position, which a rebuild drops.
"""

import os
import sys

from driver import (
    Node,
    create_group,
    disable_compression,
    get_binary,
    report_figure,
    require,
    wait_until,
)

disable_compression()

binary = os.environ["SHARDFEED_BINARY_" + sys.argv[1] if sys.argv[1:] else "SHARDFEED_BINARY_0_1_0"]
admin = Node("admin", binary=binary)
member = Node("member", admin, binary=binary)
group_id = create_group(admin, member)


def count_unread() -> int:
    return sum(group["unread_count"] for group in member.call("GET", "/v1/unread")["groups"])


for index in range(3):
    admin.publish(f"message {index}", group_id=group_id)
wait_until(lambda: count_unread() == 3, "the member has three messages")
member.call("DELETE", f"/v1/unread/{group_id}")
admin.publish("unread message", group_id=group_id)
wait_until(lambda: count_unread() == 1, "the member has the fourth message")
admin.stop()
member.stop()
member.binary = get_binary("shardfeed")
member.start()
require(count_unread() == 1, "the upgrade changed the count")
member.stop()
path = member.directory / "store.sqlite"
content = bytearray(path.read_bytes())
content[18] ^= 1
path.write_bytes(content)
member.start()
require((member.directory / "damaged-1").exists(), "the member did not rebuild its store")
report_figure("unread messages", count_unread(), count_unread() == 1)
