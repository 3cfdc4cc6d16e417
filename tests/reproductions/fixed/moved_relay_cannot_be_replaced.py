"""Steps: a member pins its relay, and follows it to a new public_address as in "Move a relay". Later the box dies, and is
reinstalled without a backup at that address. The member follows docs/relay.md: "run the command that `shardfeed doctor`
prints under its first error". With --control the relay never moves.

Expected (OPS7, OPS8, OPS13): `doctor` reports key_changed, and its command connects the member to the new relay.
Got: `doctor` and GET /v1/peers report only connection_refused at the address from before the move, and the member stays
disconnected. 3 of 3 runs. A neighbouring relay reports the same (1 run).
Cause: by reading, the saved peer keeps its first address, and Engine::is_peer_listed in
crates/shardfeed-node/src/engine/peers.rs hides the failover peer that has the current address and the key mismatch.
GET /v1/peers, on which `doctor` and the app rely, therefore shows neither.
"""

import json
import re
import shutil
import sys
import time

from driver import Node, allocate_address, poll_until, report_figure, wait_until

relay, member = Node("relay", flags=["--relay"]), Node("member")
member.call("POST", "/v1/peers", {"address": relay.get_status()["peer_address"]})
wait_until(member.is_synced, "the member syncs")
if "--control" not in sys.argv:
    new_address = allocate_address()
    relay.flags += ["--public-address", new_address]
    for address in (relay.address, new_address):
        relay.stop()
        relay.address = address
        relay.start()
        member.publish(address)
        wait_until(
            lambda address=address: address in relay.get_texts(), f"the member reaches {address}"
        )
        time.sleep(2)
relay.kill()
shutil.rmtree(relay.directory)
relay.start()
member.publish("after the replacement")
for _ in range(4):
    time.sleep(12)
    findings = json.loads(member.run_command("doctor").stdout)["findings"]
    error = next((finding for finding in findings if finding["severity"] == "error"), None)
    if error is None:
        break
    print(error["code"], error["advice"])
    if command := re.search(r"`shardfeed ([^`]*)`", error["advice"]):
        member.run_command(*command[1].split())
is_stored = poll_until(lambda: "after the replacement" in relay.get_texts(), 15)
report_figure("the new relay has the member's post", is_stored, is_stored)
