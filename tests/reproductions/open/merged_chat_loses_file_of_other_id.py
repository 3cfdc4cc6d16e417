"""Steps: two users who are offline each start a direct chat with the other, so the chat has two ids. One uploads a
photo with the first id, sends the message with the second, and leaves the chat while the partner and the mirror are
online. With --control, both calls use the second id.

Expected: either id stands for the one chat (GRP13), and a leaver hands over its files before deleting them (DUR8).
Got: the message is accepted and delivered. Its photo is neither mirrored nor handed over, and the leaver deletes it.
Cause: by reading, start_attempt in crates/shardfeed-node/src/engine/files/replication.rs and list_handover_files in
crates/shardfeed-node/src/app/groups/handover/files.rs open the file under the message's group, where it does not
verify. Release::Group of the other group then deletes it.
"""

import os
import sys
import time
import urllib.error

from driver import Node, Proxy, poll_until, report_failures, wait_until


def start_chat(user: Node, partner: Node) -> str:
    body = {"user_id": partner.user_id, "mirror_ids": [mirror.user_id]}
    group_id = user.call("POST", "/v1/groups/direct", body)["group_id"]
    user.publish("hello", group_id=group_id)
    return group_id


mirror = Node("mirror", flags=["--relay"])
proxy = Proxy(mirror)
sender, partner = Node("sender", proxy), Node("partner", proxy)
wait_until(lambda: sender.is_synced() and partner.is_synced(), "both users sync")
proxy.disable()
first_id, second_id = start_chat(sender, partner), start_chat(partner, sender)
proxy.enabled = True
wait_until(lambda: len(sender.list_timeline(group_id=first_id)) == 2, "sender has both messages")
photo = b"data" + os.urandom(50_000)
blob_id = sender.upload_file(photo, second_id if "--control" in sys.argv else first_id)
content = {"text": "photo", "attachments": [{"blob_id": blob_id}]}
try:
    sender.call("POST", "/v1/entries", {"group_id": second_id, "content": content})
except urllib.error.HTTPError as error:
    report_failures(
        f"the message was refused with status {error.code}; failures", int(error.code != 400)
    )
wait_until(lambda: "photo" in partner.get_texts(), "the message arrives")
time.sleep(10)
sender.call("POST", f"/v1/groups/{second_id}/leave", {})
poll_until(lambda: not any(sender.directory.glob("blobs/*/*")), 30)
report_failures(
    "photos lost in the handover, of 1", int(partner.download_file(blob_id, sender) != photo)
)
