"""Steps: a group has a mirror. Its admin loses the link to the mirror, excludes a member (a rekey), writes a message and
exports a bundle. The mirror's operator imports it while a reader is connected to the mirror. Then the reverse, in a
second group: the admin stays connected and the reader, who has no link, imports a bundle that the mirror exported.
--control leaves out the exclusion.

Expected: DEL7, MIR1 and B4. The reader gets the message in both directions.

Got: 3 of 3 runs fail in both directions, and the control passes. Each import returns 200 and stores the message, but
the reader cannot decrypt it and stays at waiting_for = "key". In the first direction the reader never imported anything.

Cause (by reading): a bundle carries no key packages. `seal_current_key` and `seal_epoch_keys` in
crates/shardfeed-node/src/app/control/bundle_keys.rs pass only the sync key to and from a mirror, so a mirror stores and
serves an epoch whose read key it cannot pass on.
"""

import sys
import time

from driver import (
    Node,
    Proxy,
    create_group,
    poll_until,
    report_failures,
    require,
    set_mirror,
    wait_until,
)

IS_CONTROL = "--control" in sys.argv


def transfer_bundle(exporter: Node, importer: Node) -> None:
    status, bundle = exporter.send_bytes("POST", "/v1/bundles/export", b"{}")
    require(status == 200, f"the export returned status {status}")
    status, summary = importer.send_bytes("POST", "/v1/bundles/import", bundle)
    require(status == 200, f"the import returned status {status}: {summary}")


readers = []
for direction in ("to_mirror", "from_mirror"):
    mirror = Node(f"{direction}_relay", flags=["--relay"])
    proxy = Proxy(mirror)
    admin = Node(f"{direction}_admin", proxy if direction == "to_mirror" else mirror)
    reader = Node(f"{direction}_reader", mirror if direction == "to_mirror" else proxy)
    excluded = Node(f"{direction}_excluded", mirror)
    group_id = create_group(admin, reader, excluded)
    set_mirror(admin, group_id, mirror)
    time.sleep(5)
    proxy.disable()
    if not IS_CONTROL:
        admin.call("DELETE", f"/v1/groups/{group_id}/members/{excluded.user_id}")
    admin.publish("message", group_id=group_id)
    if direction == "to_mirror":
        transfer_bundle(admin, mirror)
    else:
        wait_until(
            lambda admin=admin, group_id=group_id: admin.count_stored_elsewhere(group_id=group_id),
            "the mirror confirms the message",
        )
        time.sleep(2)
        transfer_bundle(mirror, reader)
    readers.append((reader, group_id))

poll_until(lambda: all("message" in reader.get_texts() for reader, _ in readers), 65)
for reader, group_id in readers:
    print(
        reader.name,
        reader.get_texts(),
        "waiting_for:",
        reader.call("GET", f"/v1/groups/{group_id}")["waiting_for"],
    )
report_failures(
    "readers without the message", sum("message" not in reader.get_texts() for reader, _ in readers)
)
