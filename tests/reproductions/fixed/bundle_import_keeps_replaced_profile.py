"""Steps: a user's laptop and then the phone each set a profile while they have no link. The phone imports the laptop's bundle, and exports
one for a follower.

Expected: the phone deletes the replaced profile, as after a sync, so the follower never gets its text.
Got: both have it on disk.
Cause: only the end of a sync called merge_replaced_profiles.
"""

import time

from driver import SCRATCH, Node, disable_compression, link_device, report_failures, require

disable_compression()


def run_bundle_command(node: Node, subcommand: str, file_name: str) -> None:
    result = node.run_command("bundle", subcommand, str(SCRATCH / file_name))
    require(result.returncode == 0, f"bundle {subcommand} failed: {result.stderr}")


def set_profile(node: Node, name: str) -> None:
    node.call("POST", "/v1/entries", {"purpose": "profile", "content": {"name": name}})


phone, follower = Node("phone"), Node("follower")
laptop = link_device("laptop", phone, phone)
follower.follow(phone)
time.sleep(2)
phone.stop()
set_profile(laptop, "replaced name")
run_bundle_command(laptop, "export", "laptop.bundle")
laptop.stop()
phone.start()
set_profile(phone, "current name")
run_bundle_command(phone, "import", "laptop.bundle")
run_bundle_command(phone, "export", "phone.bundle")
run_bundle_command(follower, "import", "phone.bundle")
require(follower.has_bytes_on_disk(b"current name"), "the follower lacks the current profile")
nodes = [node.name for node in (phone, follower) if node.has_bytes_on_disk(b"replaced name")]
print(nodes)
report_failures("nodes that store the replaced profile", len(nodes))
