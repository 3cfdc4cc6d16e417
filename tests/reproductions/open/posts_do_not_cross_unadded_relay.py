"""Steps: an author and a follower have a relay, which goes down. Another relay, which neither user added, has a link to
each of them. The author publishes a post. With --control the node between them is a phone instead of a relay.

Expected: the follower lists the post within 60 s (B4, DEL1).
Got: the post does not arrive, although a group message crosses the same path.
Cause: by reading, get_upward_report in crates/shardfeed-sync/src/router/uplink.rs withholds every public declaration
from a parent with is_unchosen_relay.
"""

import sys

from driver import Node, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
author, follower = Node("author", relay), Node("follower", relay)
follower.follow(author)
group_id = create_group(author, follower)
author.publish("first post")
wait_until(lambda: "first post" in follower.get_texts(), "the first post arrives")
relay.kill()
forwarder = Node(
    "forwarder", author, follower, flags=[] if "--control" in sys.argv else ["--relay"]
)
wait_until(
    lambda: sum(peer["connected"] for peer in forwarder.get_status()["peers"]) == 2,
    "both links are up",
)
author.publish("second post")
author.publish("message", group_id=group_id)
is_delivered = poll_until(lambda: "second post" in follower.get_texts(), 75)
print("the group message arrived:", poll_until(lambda: "message" in follower.get_texts(), 10))
report_failures("undelivered posts after 75 s, of 1", int(not is_delivered))
