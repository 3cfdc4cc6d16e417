"""Steps: an admin makes a group link and goes offline, and the relay is backed up. A user asks to join through the link. The
relay is restored from the backup. The requester stays online, and the admin returns. With --control the relay is only
restarted.

Expected (OPS6, GRP12, B4): the admin lists the request within 60 s, and nobody has to act.
Got: the admin does not list it in 75 s, and the requester keeps waiting for `approval`. 3 of 3 runs. A replacement
without a backup has the same result (1 run). Invitations are sent again.
Cause: seal_join_requests in crates/shardfeed-node/src/app/invitations/links/sent.rs sends a request once, as a notice, and
Outbox::accept_receipts deletes it at the first receipt, as in restored_relay_loses_notices. The requester keeps its
SentRequest, but nothing sends it again.
"""

import shutil
import sys
import time

from driver import SCRATCH, Node, create_group, poll_until, report_figure

relay = Node("relay", flags=["--relay"])
admin, requester = Node("admin", relay), Node("requester", relay)
group_id = create_group(admin)
code = admin.call("POST", f"/v1/groups/{group_id}/link", {})["code"]
time.sleep(3)
admin.stop()
relay.call("POST", "/v1/backups", {"output_directory": str(SCRATCH / "backup")})
requester.call("POST", "/v1/groups/join", {"invite_code": code})
time.sleep(8)
relay.stop()
if "--control" not in sys.argv:
    shutil.rmtree(relay.directory)
    shutil.copytree(SCRATCH / "backup", relay.directory)
relay.start()
admin.start(relay)
is_listed = poll_until(lambda: admin.call("GET", f"/v1/groups/{group_id}/requests")["requests"], 75)
print("the requester waits for:", requester.call("GET", f"/v1/groups/{group_id}")["waiting_for"])
report_figure("the admin lists the request", is_listed, is_listed)
