"""Steps: a user creates a one-member group and renames it. The phone syncs with the relay and is lost. The user
recovers by phrase. With --control the group has its final name from the start.

Expected: the group keeps its id and name (DEV13).
Got: it has the name from before the renaming.
Cause, by reading: the keyring holds only the descriptor's first name. update_group in
crates/shardfeed-node/src/app/groups/settings.rs writes the renaming to the membership log, which restart_group drops.
"""

import sys

from driver import Node, poll_until, recover_device, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
phone = Node("phone", relay)
phrase = phone.get_phrase()
group_id = phone.call(
    "POST", "/v1/groups", {"name": "final" if "--control" in sys.argv else "first"}
)["group_id"]
phone.call("PATCH", f"/v1/groups/{group_id}", {"name": "final"})
phone.publish("post")
wait_until(lambda: phone.count_stored_elsewhere() == 1, "the relay stores the phone's logs")
phone.kill()
replacement = recover_device("replacement", phrase, relay)
wait_until(
    lambda: replacement.get_group_state(group_id) == "member", "the replacement restarts the group"
)


def get_group_name() -> str:
    return replacement.call("GET", f"/v1/groups/{group_id}")["name"]


poll_until(lambda: get_group_name() == "final", 10)
print("name after the recovery:", get_group_name())
report_failures("groups with an outdated name, of 1", int(get_group_name() != "final"))
