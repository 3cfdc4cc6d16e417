"""Steps: without a connection, a member of a mirrored group revokes its lost laptop, writes a message and exports a bundle with
the default options. The mirror imports it, and the admin connects to the mirror. Nobody else changes the group. With --control
the bundle has only the group. With --concurrent, an admin excludes a member while offline, writes and exports the group, and another
member has left at the mirror meanwhile.

Expected (DEL7, MIR1, MIR5): the admin reads the message, as it does if the author connects to the mirror instead.
Got: the import reports no refusal, and the mirror stores and serves the message without its key package. No member can read it,
nor any later message of that log, until its author connects.
Cause: App::accept_bundle_package in crates/shardfeed-node/src/app/control/bundle_keys.rs stores a package only if the epoch of its
MAC is safe after the import, apart from departures on the frontier. The author's root precedes the group in the bundle, so the mirror
appends its own RevokeDevice (copy_urgent_revocations), which makes the author's epoch unsafe. So does any concurrent removal.
The messages of that epoch are accepted nevertheless.
"""

import sys
import time

from driver import (
    SCRATCH,
    Node,
    Proxy,
    create_group,
    link_device,
    poll_until,
    report_failures,
    require,
    set_mirror,
    wait_until,
)

mirror = Node("mirror", flags=["--relay"])
proxy = Proxy(mirror)
author, reader = Node("author", proxy), Node("reader", mirror)
is_concurrent = "--concurrent" in sys.argv
if is_concurrent:
    excluded, leaver = Node("excluded", proxy), Node("leaver", mirror)
    group_id = create_group(author, reader, excluded, leaver)
    set_mirror(author, group_id, mirror)
else:
    laptop = link_device("laptop", author, proxy)
    group_id = create_group(reader, author)
    set_mirror(reader, group_id, mirror)
    wait_until(lambda: laptop.get_group_state(group_id) == "member", "the laptop joins")
time.sleep(4)
proxy.disable()
if is_concurrent:
    leaver.call("POST", f"/v1/groups/{group_id}/leave", {})
    time.sleep(8)
    author.call("DELETE", f"/v1/groups/{group_id}/members/{excluded.user_id}")
else:
    author.call("DELETE", f"/v1/devices/{laptop.get_device_id()}")
reader.stop()
author.publish("message", group_id=group_id)
bundle_path = str(SCRATCH / "bundle")
options = ["--group", group_id] if is_concurrent or "--control" in sys.argv else []
result = author.run_command("bundle", "export", *options, bundle_path)
require(result.returncode == 0, f"the export failed: {result.stderr}")
result = mirror.run_command("bundle", "import", bundle_path)
require(result.returncode == 0, f"the import failed: {result.stderr}")
print("import:", result.stdout.strip())
reader.start(mirror)
is_shown = poll_until(lambda: "message" in reader.get_texts(group_id=group_id), 65)
print(
    "waiting_for:",
    reader.call("GET", f"/v1/groups/{group_id}")["waiting_for"],
    "mirror_state:",
    reader.get_mirror_state(group_id),
)
report_failures("unreadable messages, of 1", int(not is_shown))
