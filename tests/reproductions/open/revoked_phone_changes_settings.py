"""Steps: a phone is stolen. The user recovers next to a follower while the relay is unreachable, revokes the phone at
once, and later reaches the relay. After that the stolen phone, offline, blocks a followed user, sets the default
mirrors and leaves a group. It then connects to the relay, which already holds the revocation.
With --control the replacement reaches the relay before it revokes the phone.

Expected: no live device applied these changes before the revocation, so none is in force and GET /v1/late-entries
lists them (DEV5, DUR3).
Got: the replacement applies all of them and lists none. It deletes the followed user's posts, shows the group as left
without its messages, and uses the thief's default mirror.
Cause, by reading: preserve_unread_keyring in crates/shardfeed-node/src/app/identity/keyring.rs adds the device to
uncut_device_ids. import_keyring_log and read_keyring_settings then treat its whole keyring as valid, future entries
included, for 24 hours of running time.
"""

import sys
import time

from driver import Node, create_group, poll_until, recover_device, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
phone, follower, member = (Node(name, relay) for name in ("phone", "follower", "member"))
phrase, phone_id = phone.get_phrase(), phone.get_device_id()
phone.call("DELETE", "/v1/recovery-phrase")
follower.follow(phone)
phone.follow(follower)
group_id = create_group(member, phone)
member.publish("message", group_id=group_id)
phone.publish("post")
wait_until(lambda: "post" in follower.get_texts(), "the follower lists the post")
phone.stop()
follower.stop()
follower.start()
replacement = recover_device("replacement", phrase, follower)
wait_until(lambda: len(replacement.list_all("devices")) == 2, "the replacement lists the phone")


def revoke_phone() -> None:
    replacement.call("DELETE", f"/v1/devices/{phone_id}")


if "--control" not in sys.argv:
    revoke_phone()
replacement.add_peer(relay)
wait_until(
    lambda: replacement.list_all("follows") and "message" in replacement.get_texts(),
    "the settings arrive",
)
if "--control" in sys.argv:
    revoke_phone()
time.sleep(10)

phone.start()
phone.call("PUT", f"/v1/blocks/{follower.user_id}", {})
phone.call("PUT", "/v1/default-mirrors", {"mirror_ids": [member.user_id]})
phone.call("POST", f"/v1/groups/{group_id}/leave", {})
phone.add_peer(relay)
wait_until(lambda: phone.get_status()["is_removed"], "the phone learns of its revocation")


def read_effects() -> dict[str, bool]:
    return {
        "unfollow": not replacement.list_all("follows"),
        "block": bool(replacement.list_all("blocks")),
        "default mirrors": member.user_id
        in replacement.call("GET", "/v1/default-mirrors")["mirror_ids"],
        "departure": replacement.get_group_state(group_id) != "member"
        or "message" not in replacement.get_texts(),
    }


time.sleep(15)
poll_until(lambda: not any(read_effects().values()), 60)
print("in force:", read_effects(), "group state:", replacement.get_group_state(group_id))
print(
    "late entries:",
    [entry["kind"] for entry in replacement.call("GET", "/v1/late-entries")["entries"]],
)
report_failures(
    "changes of the revoked phone that are in force, of 4", sum(read_effects().values())
)
