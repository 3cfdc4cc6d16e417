"""Steps: Bob's clock is a day ahead when he chooses a name in a group. The clock is corrected, he leaves the group and changes his name.
Ann fetches his current profile, and then joins that group. With --control his clock is always right.

Expected (API10, DEL2): Ann's device shows the name of Bob's only profile, which it holds and replicates.
Got: reading the group's history replaces it with the deleted name, until Bob edits his profile again.
Cause: bb4ddc19. save_announced_name (crates/shardfeed-node/src/app/feed/profile.rs) compares wall clock timestamps, also for a subscribed contact.
"""

import sys
import time

from driver import Node, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
admin, ann = Node("admin", relay), Node("ann", relay)
bob = Node("bob", relay, clock_offset_s=0 if "--control" in sys.argv else 86_400)
bob.call("POST", "/v1/entries", {"purpose": "profile", "content": {"name": "old name"}})
group_id = create_group(admin, bob)
bob.publish("hello", group_id=group_id)
wait_until(lambda: "hello" in admin.get_texts(), "the admin has the message")
bob.stop()
bob.clock_offset_s = 0
bob.start(relay)
bob.call("POST", f"/v1/groups/{group_id}/leave", {})
wait_until(lambda: bob.user_id not in admin.list_member_ids(group_id), "Bob has left")
bob.call("POST", "/v1/entries", {"purpose": "profile", "content": {"name": "new name"}})


def get_name() -> str | None:
    return ann.call("GET", f"/v1/profiles/{bob.user_id}")["name"]


ann.call("POST", f"/v1/profiles/{bob.user_id}/fetch", {})
wait_until(lambda: get_name() == "new name", "Ann has the current profile")
invite = admin.call("POST", f"/v1/groups/{group_id}/members", {"user_id": ann.user_id})
ann.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
wait_until(lambda: "hello" in ann.get_texts(), "Ann has the history")
time.sleep(3)
ann.call("POST", f"/v1/profiles/{bob.user_id}/fetch", {})
poll_until(lambda: get_name() == "new name", 65)
print(f"name: {get_name()}")
report_failures("wrong names", int(get_name() != "new name"))
