"""Steps: two members added their relay as plain HOST:PORT, and it mirrors their group. The relay is reinstalled without a
first error, and repeat until it finds no error". The admin then writes while the other member is offline, and goes
offline. With --control the members added the relay as KEY@HOST:PORT.

Expected (OPS7, OPS13): the chat moves to the new relay, and the other member gets the message.
Got: `doctor` prints only the warnings key_changed and mirror_unreachable, so the procedure ends at once, the chat keeps
the dead mirror, and the message is not delivered. 6 of 6 runs.
Cause: check_identity in crates/shardfeed-cli/src/commands/doctor/peers.rs reports key_changed as an error only if the link
was refused.
"""

import json
import re
import shutil
import sys
import time

from driver import Node, create_group, poll_until, report_figure, set_mirror


def follow_doctor_advice(node: Node) -> None:
    for _ in range(6):
        time.sleep(12)
        findings = json.loads(node.run_command("doctor").stdout)["findings"]
        print(
            node.name,
            [
                (finding["code"], finding["severity"])
                for finding in findings
                if finding["severity"] != "ok"
            ],
        )
        errors = [finding for finding in findings if finding["severity"] == "error"]
        if not errors:
            return
        if command := re.search(r"`shardfeed ([^`]*)`", errors[0]["advice"]):
            node.run_command(*command[1].split())


relay = Node("relay", flags=["--relay"])
admin, member = Node("admin"), Node("member")
address = relay.get_status()["peer_address"] if "--control" in sys.argv else relay.address
for node in (admin, member):
    node.call("POST", "/v1/peers", {"address": address})
group_id = create_group(admin, member)
set_mirror(admin, group_id, relay)
relay.kill()
shutil.rmtree(relay.directory)
relay.start()
follow_doctor_advice(admin)
follow_doctor_advice(member)
member.stop()
admin.publish("message", group_id=group_id)
poll_until(lambda: admin.count_stored_elsewhere(group_id=group_id) == 1, 30)
admin.stop()
member.start()
has_message = poll_until(lambda: "message" in member.get_texts(group_id=group_id), 30)
report_figure("the other member got the message", has_message, has_message)
