"""Steps: a group has an active mirror. While the mirror is stopped, one bit flips in the key of its record "key epochs", so its next start
rebuilds the store. Its key packages are intact. Both members stay online for 70 s.
With --control the bit flips in an unrelated post.

Expected (OPS9, MIR4, MIR5 "mirror_state is accurate"): the members refill the mirror, which is "active" within 60 s.
Got: it is "pending" on every member for good, although it lacks no message, key package or file. Random runs that
destroyed whole pages showed this symptom three times.
Cause: App::list_available_epochs in crates/shardfeed-node/src/app/mirrors/key_packages.rs reads only EPOCHS_RECORD, which
no rebuild derives from the packages again. finish_audit in mirrors/audit/mod.rs therefore always has lacks_keys, while
find_key_gaps reads the packages and finds no gap, so no member seals one and store_key_package never rewrites the record.
"""

import sys
import time

from driver import (
    Node,
    create_group,
    disable_compression,
    poll_until,
    report_failures,
    require,
    set_mirror,
    wait_until,
)

disable_compression()

mirror = Node("mirror", flags=["--relay"])
admin, member = Node("admin", mirror), Node("member", mirror)
group_id = create_group(admin, member)
set_mirror(admin, group_id, mirror)
admin.publish("unrelated post")
admin.publish("first message", group_id=group_id)


def list_mirror_states() -> list[str]:
    return [node.get_mirror_state(group_id) for node in (admin, member)]


wait_until(lambda: list_mirror_states() == ["active"] * 2, "the mirror is active")
time.sleep(3)
mirror.stop()
store_path = mirror.directory / "store.sqlite"
content = bytearray(store_path.read_bytes())
# In a cell of the table records, the owner's key precedes the name.
offset = (
    content.index(b"unrelated post")
    if "--control" in sys.argv
    else content.index(b"key epochs") - 2
)
content[offset] ^= 0x40
store_path.write_bytes(content)
mirror.start()
mirror.run_command("storage", "check")
require((mirror.directory / "damaged-1").exists(), "the mirror did not rebuild its store")
time.sleep(10)
is_active = poll_until(lambda: list_mirror_states() == ["active"] * 2, 60)
print("mirror_state:", list_mirror_states())
report_failures("mirrors that stay pending, of 1", int(not is_active))
