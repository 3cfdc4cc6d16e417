"""A photo that was uploaded under a direct chat's earlier id is `stored_elsewhere`, and its recipient can never download it.

Steps: a user leaves a direct chat and restarts it. The partner accepts, and so has one chat with two ids. It uploads a photo with the
first id, as a draft from before the restart does, and sends it to the listed id. With `--control` it uploads with the listed id.
Expected (GRP13, FIL1): the user downloads the photo, while the sender and the mirror are online.
Result: the message arrives, and every download fails.
Cause: `open_file` (engine/files/downloads.rs) finds a private file's group from the check value in its id, which names the first group. The user has left that
one and has no channel there. Nothing falls back to the group of the entry that names the file, where the sender and the mirror have it.
"""

import sys

from driver import Node, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
user, partner = Node("user", relay), Node("partner", relay)


def start_chat() -> str:
    body = {"user_id": partner.user_id, "mirror_ids": [relay.user_id]}
    group_id = user.call("POST", "/v1/groups/direct", body)["group_id"]
    wait_until(
        lambda: partner.send_bytes("GET", f"/v1/groups/{group_id}")[0] == 200,
        "the invitation arrives",
    )
    partner.call("POST", "/v1/groups/join", {"group_id": group_id})
    wait_until(
        lambda: partner.call("GET", f"/v1/groups/{group_id}")["state"] == "member",
        "the partner joins",
    )
    return group_id


first_id, content = start_chat(), b"data" * 9999
blob_id = partner.upload_file(content, first_id)
user.call("POST", f"/v1/groups/{first_id}/leave-and-delete", {})
wait_until(
    lambda: partner.call("GET", f"/v1/groups/{first_id}")["partner_state"] == "left",
    "the departure arrives",
)
second_id = start_chat()
if "--control" in sys.argv:
    blob_id = partner.upload_file(content, second_id)
partner.call(
    "POST",
    "/v1/entries",
    {"group_id": second_id, "content": {"text": "photo", "attachments": [{"blob_id": blob_id}]}},
)
wait_until(lambda: "photo" in user.get_texts(group_id=second_id), "the message arrives")
wait_until(
    lambda: partner.count_stored_elsewhere(group_id=second_id) == 1, "the photo is stored elsewhere"
)
is_available = poll_until(lambda: user.download_file(blob_id, partner) == content, 62)
print(user.send_bytes("GET", f"/v1/blobs/{blob_id}")[1][:200] if not is_available else "downloaded")
report_failures("unavailable files", int(not is_available))
