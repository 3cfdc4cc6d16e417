"""Steps: a member writes a message offline and is excluded. It reconnects and hands the message over. The admin chooses Dismiss all,
and later invites the user again.

Expected (members.md: "Dismiss all leaves them hidden"; journal/device-trust.md: "It is final"): no member shows the message.
Got: once the user has joined again, every member shows it, marked late.
0.4.0: has no Dismiss.
Likely cause: the rejoined device had accepted its own earlier log, so it appends a Witness for that prefix as an ordinary member. The
roster counts that Witness although the log's membership is excluded and dismissed.
"""

import time

from driver import Node, Proxy, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
proxy = Proxy(relay)
admin, member, author = Node("admin", relay), Node("member", relay), Node("author", proxy)
group_id = create_group(admin, member, author)
group_path = f"/v1/groups/{group_id}"
time.sleep(2)
proxy.disable()
author.publish("abuse", group_id=group_id)
admin.call("DELETE", f"{group_path}/members/{author.user_id}")
time.sleep(2)
proxy.enabled = True
wait_until(
    lambda: admin.call("GET", f"{group_path}/late-messages")["entries"], "the message is listed"
)
admin.call("POST", f"{group_path}/late-messages/dismiss", {"user_id": author.user_id})
invitation = admin.call("POST", f"{group_path}/members", {"user_id": author.user_id})
author.call("POST", "/v1/groups/join", {"invite_code": invitation["invite_code"]})
wait_until(lambda: author.get_group_state(group_id) == "member", "the author joins again")


def count_members_with_message() -> int:
    return sum("abuse" in node.get_texts(group_id=group_id) for node in (admin, member))


poll_until(lambda: count_members_with_message() == 2, 15)
report_failures("members that show the message", count_members_with_message())
