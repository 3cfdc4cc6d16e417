"""Steps: a user has the name "ㅋㅋㅠㅠ". Another user of the same relay searches for people with that text. With --control the name
and the text are "ㅋㅋ".

Expected: the member guide and API5. The search finds the user, with includes_relay true.
Got: after 8 s it finds nobody, and the app says "No relay answered".
Cause: crates/shardfeed-node/src/app/feed/terms.rs, normalize_text, is not idempotent: it maps each letter to a conjoining one, and
a second pass composes those. app/social/directory.rs, answer_directory_query, normalizes the normalized query again, so it matches
no profile, and accept_directory_answer discards an answer whose text differs.
"""

import sys
import urllib.parse

from driver import Node, report_failures, wait_until

NAME = "ㅋㅋ" if "--control" in sys.argv else "ㅋㅋㅠㅠ"

relay = Node("relay", flags=["--relay"])
owner, searcher = Node("owner", relay), Node("searcher", relay)
owner.call("POST", "/v1/entries", {"purpose": "profile", "content": {"name": NAME}})
wait_until(lambda: relay.list_all("entries", purpose="profile"), "the relay has the profile")
wait_until(searcher.is_synced, "the searcher is connected")
result = searcher.call("GET", f"/v1/people?q={urllib.parse.quote(NAME)}")
print(result)
report_failures("users that are not found", int(not result["people"]))
