"""Steps: a user's only phone is lost. A neighbour follows the user, and the relay stores the notice. The user then recovers
by phrase on a new phone. With --control the neighbour follows after the recovery.

Expected: DEL6 (follows reach a user who does not follow back). The new phone lists the follow, as it lists the invitation that
the neighbour sent at the same time.
Got: the invitation is listed, the follow never is, although its envelope is in the inbox and the new phone holds its key.
Cause: crates/shardfeed-node/src/app/social/mod.rs, read_inbox_messages opens follow notices only with this device's own decryption key.
Invitations and join requests use list_decryption_keys and are opened again by reopen_own_envelopes once the keyring yields the
lost phone's key; follow notices are not. The sender has its receipt and never seals the notice again.
"""

import sys
import time

from driver import Node, poll_until, recover_device, report_figure, wait_until

is_control = "--control" in sys.argv
relay = Node("relay", flags=["--relay"])
phone, neighbour = Node("phone", relay), Node("neighbour", relay)
phrase = phone.get_phrase()
phone.publish("tea")
wait_until(lambda: phone.count_stored_elsewhere() == 1, "the relay stores the post")
time.sleep(2)
phone.kill()


def follow_and_invite() -> None:
    neighbour.follow(phone)
    neighbour.call("POST", "/v1/groups/direct", {"user_id": phone.user_id})
    wait_until(lambda: "tea" in neighbour.get_texts(), "the post arrives")
    time.sleep(3)


if not is_control:
    follow_and_invite()
new_phone = recover_device("new_phone", phrase, relay)
if is_control:
    time.sleep(2)
    follow_and_invite()
wait_until(lambda: new_phone.list_all("groups"), "the invitation is listed")
poll_until(lambda: new_phone.list_all("notifications"), 60)
kinds = [item["kind"] for item in new_phone.list_all("notifications")]
report_figure("notifications on the recovered phone", kinds, kinds == ["follow"])
