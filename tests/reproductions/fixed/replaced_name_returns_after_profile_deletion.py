"""Steps: a user with a real name follows a reader, who follows back. The user replaces the name by a pseudonym, and later
deletes that profile. With --control the user does not follow the reader.

Expected: API10 and STO5. The replaced profile is deleted, so the reader never shows the real name again.
Got: the reader shows the pseudonym, and after the deletion the real name, in /profiles, beside every post and in
/notifications. It also returns if the reader unfollows the user instead.
Cause: crates/shardfeed-node/src/app/social/mod.rs, read_inbox_messages saves the name of the follow notice with save_known_name.
feed/profile.rs, get_profile falls back to it, and neither a newer public profile nor its deletion updates that value.
"""

import sys
import time

from driver import Node, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
reader, user = Node("reader", relay), Node("user", relay)
reader.follow(user)


def publish_name(name: str) -> str:
    entry = user.call("POST", "/v1/entries", {"purpose": "profile", "content": {"name": name}})
    wait_until(lambda: get_shown_name() == name, f"the reader shows {name}")
    return entry["entry_id"]


def get_shown_name() -> str | None:
    return reader.call("GET", f"/v1/profiles/{user.user_id}")["name"]


publish_name("Zhang Wei")
if "--control" not in sys.argv:
    user.follow(reader)
    wait_until(lambda: reader.list_all("notifications"), "the follow notice arrives")
user.call("DELETE", f"/v1/entries/{publish_name('Tea drinker')}")
wait_until(lambda: not reader.list_all("entries", author=user.user_id), "the deletions arrive")
time.sleep(3)
print(f"the reader shows the name {get_shown_name()!r}")
report_failures("replaced names that are shown", int(get_shown_name() == "Zhang Wei"))
