"""Steps: the only admin recovers on a new phone and revokes the old one. Without a link it leaves, and gives the member a bundle.

Expected (DEL7, GRP4, GRP9): the member's roster loses the leaver.
Got: the departure waited for a control session, because the user had once had another device.
"""

import time

from driver import (
    Node,
    Proxy,
    create_group,
    poll_until,
    recover_device,
    report_failures,
    require,
    wait_until,
)

relay = Node("relay", flags=["--relay"])
proxy = Proxy(relay)
old_phone, member = Node("old_phone", relay), Node("member", relay)
old_id, phrase = old_phone.get_device_id(), old_phone.get_phrase()
group_id = create_group(old_phone, member)
old_phone.publish("old", group_id=group_id)
wait_until(lambda: "old" in member.get_texts(group_id=group_id), "the message arrives")
phone = recover_device("phone", phrase, proxy)
wait_until(lambda: "old" in phone.get_texts(), "the new phone has the history")
old_phone.kill()
phone.call("DELETE", f"/v1/devices/{old_id}")
phone.publish("new", group_id=group_id)
wait_until(lambda: "new" in member.get_texts(group_id=group_id), "the second message arrives")
time.sleep(3)
proxy.disable()
time.sleep(1)
phone.call("POST", f"/v1/groups/{group_id}/leave", {})
status, bundle = phone.send_bytes("POST", "/v1/bundles/export", b"{}")
require(status == 200, f"the export returned status {status}")
status, _ = member.send_bytes("POST", "/v1/bundles/import", bundle)
require(status == 200, f"the import returned status {status}")
has_left = poll_until(lambda: phone.user_id not in member.list_member_ids(group_id), 10)
report_failures("leavers on the member's roster", int(not has_left))
