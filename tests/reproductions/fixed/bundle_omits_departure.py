"""Steps: the founder and only admin of a group and a member lose their link for good, and exchange bundles instead. The admin
leaves the group, and they exchange three more bundles in each direction. With --control they connect again instead.

Expected: DEL7, GRP4, GRP9 and bundles.md, whose only exceptions are files and joins. The member's roster loses the leaver,
and the member becomes admin.
Got: the roster keeps the leaver as its only admin. The member can neither invite nor exclude, and keeps sealing to the leaver.
Cause: crates/shardfeed-node/src/app/membership/departure.rs. A departure is appended only in a control session
(append_pending_departure), and bundle/export.rs does not append a pending one, although it exports the group for its handover.
"""

import sys
import time

from driver import Node, Proxy, create_group, poll_until, report_failures, require, wait_until

admin = Node("admin")
proxy = Proxy(admin)
member = Node("member", proxy)
group_id = create_group(admin, member)
admin.publish("hello", group_id=group_id)
wait_until(lambda: member.get_texts(group_id=group_id), "the message arrives")
time.sleep(3)
proxy.disable()
time.sleep(1)
admin.call("POST", f"/v1/groups/{group_id}/leave", {})
if "--control" in sys.argv:
    proxy.enabled = True
    member.add_peer(proxy)
else:
    for source, destination in [(admin, member), (member, admin)] * 3:
        time.sleep(3)
        status, bundle = source.send_bytes("POST", "/v1/bundles/export", b"{}")
        require(status == 200, f"the export returned status {status}")
        status, _ = destination.send_bytes("POST", "/v1/bundles/import", bundle)
        require(status == 200, f"the import returned status {status}")
has_left = poll_until(lambda: admin.user_id not in member.list_member_ids(group_id), 15)
print(f"the member's role: {member.call('GET', f'/v1/groups/{group_id}')['role']}")
report_failures("leavers on the member's roster", int(not has_left))
