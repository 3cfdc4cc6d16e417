"""Steps: a group has a mirror that runs release 0.3.0. While a reader is offline, the admin excludes a member and writes a message.
The reader imports a bundle that the mirror exported. With --control the mirror is upgraded before the export.

Expected (DEL7): the reader gets the message.
Got: it stays at waiting_for = "key" until it reaches the mirror or a member.
Cause: releases before 0.4.0 write no key package into a bundle.
"""

import os
import sys
import time

from driver import Node, create_group, get_binary, poll_until, report_failures, require, set_mirror

mirror = Node("mirror", flags=["--relay"], binary=os.environ["SHARDFEED_BINARY_0_3_0"])
admin, reader, excluded = (
    Node(name, mirror, binary=mirror.binary) for name in ("admin", "reader", "excluded")
)
group_id = create_group(admin, reader, excluded)
set_mirror(admin, group_id, mirror)
reader.stop()
admin.call("DELETE", f"/v1/groups/{group_id}/members/{excluded.user_id}")
admin.publish("message", group_id=group_id)
time.sleep(5)
for node in (admin, excluded):
    node.stop()
if "--control" in sys.argv:
    mirror.stop()
    mirror.binary = get_binary("shardfeed")
    mirror.start()
status, bundle = mirror.send_bytes("POST", "/v1/bundles/export", b"{}")
require(status == 200, f"the export returned status {status}")
mirror.stop()
reader.binary = get_binary("shardfeed")
reader.start()
status, summary = reader.send_bytes("POST", "/v1/bundles/import", bundle)
require(status == 200, f"the import returned status {status}: {summary}")
report_failures(
    "unreadable messages", int(not poll_until(lambda: "message" in reader.get_texts(), 5))
)
