"""Steps: a user uploads two public files. A chat message attaches the first, as when a post's file is shared into a
chat. An entry of the purpose `files` attaches the second. The user exports the account. --control attaches both to posts.

Expected: WEB3; the app says that the export has "the files that you sent". The archive holds both files.

Got: 3 of 3 runs fail, and the control passes. It holds neither, although GET /v1/blobs returns both. The first is
listed as missing; the second is omitted without a notice.

Cause (by reading), in crates/shardfeed-node/src/api/export.rs: `format_entry` passes the entry's `group_id` as the
file's location, and `open_file` refuses a file that is not private to that group. `start_export` reads no public
purpose but `posts`.
"""

import io
import sys
import zipfile

from driver import Node, create_group, report_failures, require

IS_CONTROL = "--control" in sys.argv

node = Node("node")
targets = {
    b"file in a chat": {"group_id": create_group(node)},
    b"file in the files log": {"purpose": "files"},
}
for file_content, target in targets.items():
    blob_id = node.upload_file(file_content)
    attachment = {
        "blob_id": blob_id,
        "name": "prices.txt",
        "media_type": "text/plain",
        "size": len(file_content),
    }
    content = {"text": "prices", "attachments": [attachment]}
    node.call(
        "POST",
        "/v1/entries",
        {**({"purpose": "posts"} if IS_CONTROL else target), "content": content},
    )
    require(node.download_file(blob_id, node) == file_content, f"blob {blob_id} is not readable")
archive = zipfile.ZipFile(io.BytesIO(node.send_bytes("GET", "/v1/export")[1]))
print(archive.namelist())
report_failures(
    "own files that the export omits",
    len(set(targets) - set(map(archive.read, archive.namelist()))),
)
