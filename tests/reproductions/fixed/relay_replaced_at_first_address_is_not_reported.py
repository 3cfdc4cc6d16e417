"""Steps: a member pins its relay, and follows it to a new public_address as in "Move a relay". Later that box dies, and the relay
is set up without a backup at its first address, which is still the one that the member has saved. The member follows
docs/relay.md: "run the command that `shardfeed doctor` prints under its first error". With --control the relay never moves.

Expected (OPS7, OPS13, SEC6): the peer list and `doctor` report key_changed, and the printed command connects the member.
Got: key_changed is false, the new key is not shown, so the app cannot offer "Use the new relay", and `doctor` prints no command.
Cause: Engine::list_peers in crates/shardfeed-node/src/engine/status.rs hides the key change whenever
find_move_from_reused_address returns an address, even if the relay never answers there again (b4a6be3).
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
first_address = relay.address
if "--control" not in sys.argv:
    new_address = allocate_address()
    relay.flags += ["--public-address", new_address]
    for address in (first_address, new_address):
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
relay.address, relay.flags = first_address, ["--relay"]
relay.start()
member.publish("after the replacement")
for _ in range(5):
    time.sleep(12)
    findings = json.loads(member.run_command("doctor").stdout)["findings"]
    error = next((finding for finding in findings if finding["severity"] == "error"), None)
    if error is None:
        break
    print([(peer["key_changed"], peer["last_error"]) for peer in member.list_all("peers")])
    print(error["code"], error["advice"])
    if command := re.search(r"`shardfeed ([^`]*)`", error["advice"]):
        member.run_command(*command[1].split())
is_stored = poll_until(lambda: "after the replacement" in relay.get_texts(), 15)
report_figure("the new relay has the member's post", is_stored, is_stored)
