"""Steps: Ann and Bob share a group. Ann once fetched Bob's profile, and has since gained 256 newer contacts; opening threads has that
effect. Bob changes his name and writes to the group. With --control Ann has gained 255.

Expected: WEB2, API10. Within 60 s Ann's chat shows the new name, which Bob's device has written to the group.
Got: the chat keeps the old name, also after the deletion of the old profile has arrived.
Cause: crates/shardfeed-node/src/app/feed/profile.rs. get_profile and save_known_name prefer a stored public profile, although it is no
longer replicated, so the old name is saved instead of the new one. A deletion proof changes no head, so refresh_known_name keeps it.
"""

import os
import sys
import time

from driver import Node, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
ann, bob = Node("ann", relay), Node("bob", relay)
bob.call("POST", "/v1/entries", {"purpose": "profile", "content": {"name": "old name"}})
group_id = create_group(ann, bob)
ann.call("POST", f"/v1/profiles/{bob.user_id}/fetch", {})
wait_until(lambda: ann.list_all("entries", purpose="profile"), "Ann has Bob's profile")
for _ in range(255 if "--control" in sys.argv else 256):
    ann.call("POST", f"/v1/profiles/{os.urandom(32).hex()}/fetch", {})
time.sleep(2)
bob.call("POST", "/v1/entries", {"purpose": "profile", "content": {"name": "new name"}})
bob.publish("hello", group_id=group_id)
wait_until(lambda: ann.list_timeline(group_id=group_id), "the message arrives")


def get_author_name() -> str | None:
    return ann.list_timeline(group_id=group_id)[-1]["author_name"]


poll_until(lambda: get_author_name() == "new name", 65)
print(
    f"author_name: {get_author_name()}; stored profiles: {len(ann.list_all('entries', purpose='profile'))}"
)
report_failures("messages with a wrong name", int(get_author_name() != "new name"))
