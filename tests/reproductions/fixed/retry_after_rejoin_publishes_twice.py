"""Steps: a member sends a message with an Idempotency-Key, leaves the group and is invited again. While it joins, a client
repeats the request until it gets status 200. With --control it repeats the request only once the history has arrived.

Expected: API6. The retry returns the first result, and the group has the message once.
Got: a second copy is published.
Cause: crates/shardfeed-node/src/app/feed/idempotency.rs, is_publication_lost. Leaving deleted the log, and the new membership
ends is_group_purged before that log is fetched again, so the message counts as dropped by a rebuild.
"""

import json
import sys
import time
import urllib.error
import urllib.request

from driver import OPENER, Node, ShapedProxy, create_group, report_failures, wait_until

admin = Node("admin")
member = Node("member", ShapedProxy(admin, 2000, 0.3))
group_id = create_group(admin, member)


def send_message() -> bool:
    body = json.dumps({"group_id": group_id, "content": {"text": "order 10 kg"}}).encode()
    headers = {"Authorization": f"Bearer {member.api['token']}", "Idempotency-Key": "order-1"}
    try:
        OPENER.open(
            urllib.request.Request(member.api["url"] + "/v1/entries", body, headers)
        ).close()
    except urllib.error.HTTPError:
        return False
    return True


wait_until(send_message, "the message is published")
wait_until(lambda: admin.get_texts(group_id=group_id), "the message arrives")
member.call("POST", f"/v1/groups/{group_id}/leave-and-delete", {})
wait_until(lambda: member.user_id not in admin.list_member_ids(group_id), "the departure arrives")
time.sleep(8)
invite = admin.call("POST", f"/v1/groups/{group_id}/members", {"user_id": member.user_id})
member.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
if "--control" in sys.argv:
    wait_until(lambda: member.get_texts(group_id=group_id), "the history arrives")
wait_until(send_message, "the retry succeeds")
time.sleep(5)
report_failures("extra copies", len(admin.list_all("entries", group_id=group_id)) - 1)
