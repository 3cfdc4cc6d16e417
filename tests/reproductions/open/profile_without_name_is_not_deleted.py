"""Steps: a user publishes a profile with an empty name and a phone number, and then a new profile without the number.
--control gives the first profile a name.

Expected: API10, a new profile deletes earlier ones.

Got: the first profile stays, and a new follower receives it.

Cause (by reading): `delete_replaced_profiles` in crates/shardfeed-node/src/app/feed/profile.rs skips each profile
whose `name` and `about` are empty, whatever else it holds.
"""

import sys

from driver import Node, report_figure, wait_until

IS_CONTROL = "--control" in sys.argv

author = Node("author")
for content in ({"name": "old" if IS_CONTROL else "", "phone": "000 0000"}, {"name": "new"}):
    author.call("POST", "/v1/entries", {"purpose": "profile", "content": content})
follower = Node("follower", author)
follower.follow(author)
wait_until(
    lambda: follower.call("GET", f"/v1/profiles/{author.user_id}")["name"] == "new",
    "the profile arrives",
)
contents = [entry["content"] for entry in follower.list_all("entries", purpose="profile")]
report_figure("profiles on a new follower", contents, contents == [{"name": "new"}])
