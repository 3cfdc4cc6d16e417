"""Steps: a user's laptop has no link. The primary revokes a third device, follows a user and fetches that user's post.
The laptop imports a bundle from the primary, and 10 s later the same file again. --control leaves out the revocation.

Expected: DEL7. The first import stores the follow and the post, and the second changes nothing.

Got: 3 of 3 runs fail, and the control passes. The first import applies the follow but skips the post without a warning.
Only the second stores it, and a later `--after` bundle would not have it.

Cause (by reading, not confirmed): after the rekey of the own-devices group, its settings become readable only with the
`EpochKey` items, and `store_batch` in crates/shardfeed-node/src/bundle/import.rs reads the public topics before the
follow has taken effect. bundle_needs_second_import has another trigger, the order of inboxes.
"""

import json
import sys
import time

from driver import Node, Proxy, link_device, report_failures, wait_until

IS_CONTROL = "--control" in sys.argv

primary = Node("primary")
proxy = Proxy(primary)
laptop, lost_phone = (
    link_device("laptop", primary, proxy),
    link_device("lost_phone", primary, proxy),
)
author = Node("author", primary)
time.sleep(5)
proxy.disable()
if not IS_CONTROL:
    primary.call("DELETE", f"/v1/devices/{lost_phone.get_device_id()}")
primary.follow(author)
author.publish("post")
wait_until(lambda: "post" in primary.get_texts(), "the primary has the post")
time.sleep(8)
bundle = primary.send_bytes("POST", "/v1/bundles/export", b"{}")[1]
laptop.send_bytes("POST", "/v1/bundles/import", bundle)
time.sleep(10)
is_missing = "post" not in laptop.get_texts()
stored_count = json.loads(laptop.send_bytes("POST", "/v1/bundles/import", bundle)[1])[
    "stored_count"
]
print(
    f"follows: {len(laptop.list_all('follows'))}, records that the second import stored: {stored_count}"
)
report_failures("posts that the first import skipped", int(is_missing))
