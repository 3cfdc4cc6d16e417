"""Steps: a member with a phone and a tablet leaves on the phone, which has no link, and gives the admin two bundles.

Expected (DEL7, GRP4): the admin's roster loses the leaver.
Got: the departure waits for a control session.
Cause: the phone may lack the tablet's additions, which a departure with its cut-offs would void.
"""

import time

from driver import Node, Proxy, create_group, link_device, poll_until, report_failures, require

admin = Node("admin")
proxy = Proxy(admin)
phone = Node("phone", proxy)
group_id = create_group(admin, phone)
link_device("tablet", phone, phone).stop()
proxy.disable()
phone.call("POST", f"/v1/groups/{group_id}/leave", {})
for _ in range(2):
    time.sleep(12)
    status, bundle = phone.send_bytes("POST", "/v1/bundles/export", b"{}")
    require(status == 200, f"the export returned status {status}")
    status, _ = admin.send_bytes("POST", "/v1/bundles/import", bundle)
    require(status == 200, f"the import returned status {status}")
has_left = poll_until(lambda: phone.user_id not in admin.list_member_ids(group_id), 10)
report_failures("leavers on the admin's roster", int(not has_left))
