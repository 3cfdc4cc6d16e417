"""Steps: Bob replies on his phone to Ann, who does not follow him. Ann gains 256 newer contacts; opening threads has that effect.
On the same day Bob deletes the reply on his laptop, which has written no post. With --control he deletes it on the phone.

Expected: STO5, and "Other devices delete it when they next sync". The reply leaves Ann's device within 60 s.
Got: it stays, with its text.
Cause: the deletion's hint equals the reply's, so it subscribes nobody (crates/shardfeed-node/src/app/social/inbox_message.rs, Hint::new), and
crates/shardfeed-store/src/replica/deletion_counts.rs, export_deletions, sends only tombstones in logs that the asker knows.
"""

import os
import sys
import time

from driver import Node, link_device, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
ann, phone = Node("ann", relay), Node("phone", relay)
laptop = link_device("laptop", phone, relay)
post_id = ann.publish("question")["entry_id"]
content = {"text": "my answer", "reply_to": post_id, "reply_to_author": ann.user_id}
reply_id = phone.call("POST", "/v1/entries", {"purpose": "posts", "content": content})["entry_id"]
for node in (ann, laptop):
    wait_until(lambda node=node: "my answer" in node.get_texts(), "the reply arrives")
time.sleep(2)
for _ in range(256):
    ann.call("POST", f"/v1/profiles/{os.urandom(32).hex()}/fetch", {})
time.sleep(2)
(phone if "--control" in sys.argv else laptop).call("DELETE", f"/v1/entries/{reply_id}")
is_deleted = poll_until(lambda: "my answer" not in ann.get_texts(), 70)
report_failures("deleted replies that are shown", int(not is_deleted))
