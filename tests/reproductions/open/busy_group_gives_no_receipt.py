"""Steps: in a group without a mirror, one member writes a short message every 0.4 s. A newcomer, whose link to the same
relay has a round trip of 0.6 s, joins and writes one message.

Expected (DEL8, WEB2): within 60 s the newcomer, which has the whole history, no longer waits for it, and its message,
which the others have, is marked stored_elsewhere.
Got: waiting_for stays set and the message stays unconfirmed for as long as the conversation lasts. With --control a
message is written every 2 s.

Cause (by reading): a receipt circuit leads only to a port with the same digest (PartnerChoice::SameDigest in
Channel::select_port, crates/shardfeed-sync/src/router/channel/repair.rs). If messages are less than a round trip apart, the
digest that the newcomer last reported is always older than those of the other ports.
"""

import sys
import threading
import time

from driver import Node, ShapedProxy, create_group, poll_until, report_failures, wait_until

MESSAGE_INTERVAL_S = 2 if "--control" in sys.argv else 0.4

relay = Node("relay", flags=["--relay"])
writer, reader = Node("writer", relay), Node("reader", relay)
newcomer = Node("newcomer", ShapedProxy(relay, rate_kbit_s=2000, round_trip_s=0.6))
group_id = create_group(writer, reader)
reader.publish("history", group_id=group_id)
stop_event = threading.Event()


def write_messages() -> None:
    while not stop_event.wait(MESSAGE_INTERVAL_S):
        writer.publish("message", group_id=group_id)


def list_wrong_answers() -> list[str]:
    time.sleep(1)
    waiting_for = newcomer.call("GET", f"/v1/groups/{group_id}")["waiting_for"]
    is_confirmed = newcomer.count_stored_elsewhere(group_id=group_id) == 1
    return [f"waiting_for: {waiting_for}"] * bool(waiting_for) + ["stored_elsewhere: false"] * (
        not is_confirmed
    )


thread = threading.Thread(target=write_messages, daemon=True)
thread.start()
invite = writer.call("POST", f"/v1/groups/{group_id}/members", {"user_id": newcomer.user_id})
newcomer.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
wait_until(lambda: "history" in newcomer.get_texts(), "the newcomer gets the history")
newcomer.publish("hello", group_id=group_id)
wait_until(lambda: "hello" in reader.get_texts(), "the newcomer's message arrives")
poll_until(lambda: not list_wrong_answers(), 70)
wrong_answers = list_wrong_answers()
stop_event.set()
thread.join()
print(wrong_answers)
report_failures("wrong answers after 70 s, of 2", len(wrong_answers))
