"""Damages the membership operations that a mirror has stored most recently."""

import contextlib
import sqlite3

from driver import Node, create_group, require, set_mirror, wait_until

MEMBERSHIP_LOG_KIND = 2


def activate_mirror(relay: Node, group_id: str, admin: Node, *members: Node) -> None:
    set_mirror(admin, group_id, relay)
    nodes = (admin, *members)
    wait_until(
        lambda: all(node.get_mirror_state(group_id) == "active" for node in nodes),
        "the mirror is active",
    )


def read_membership_payloads(relay: Node) -> set[bytes]:
    """Returns the payloads in the membership logs of the stopped relay."""
    uri = f"file:{relay.directory / 'store.sqlite'}?immutable=1"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as database:
        rows = database.execute(
            "SELECT payload FROM entries JOIN logs ON logs.key = log WHERE kind = ?",
            (MEMBERSHIP_LOG_KIND,),
        )
        return {payload for (payload,) in rows}


def rebuild_without_new_operations(relay: Node, intact_payloads: set[bytes]) -> None:
    """Restarts the relay with one flipped bit in each membership payload outside intact_payloads, and without its second copies of them."""
    relay.stop()
    store_path = relay.directory / "store.sqlite"
    with contextlib.closing(sqlite3.connect(store_path)) as database, database:
        database.execute("DELETE FROM key_values WHERE namespace = 'removal log copies/v1'")
    content = store_path.read_bytes()
    for payload in read_membership_payloads(relay) - intact_payloads:
        content = content.replace(payload, payload[:-1] + bytes([payload[-1] ^ 1]))
    store_path.write_bytes(content)
    relay.start()
    require((relay.directory / "damaged-1").exists(), "the relay did not rebuild its store")
    require("the rebuild lost removals" in relay.log_path.read_text(), "no removal was lost")


def lose_exclusion() -> tuple[Node, Node, Node, str]:
    """Returns (relay, admin, reader, group_id). Only the stopped admin holds an exclusion that the relay has lost."""
    relay = Node("relay", flags=["--relay"])
    admin, reader, excluded = (Node(name, relay) for name in ("admin", "reader", "excluded"))
    group_id = create_group(admin, reader, excluded)
    activate_mirror(relay, group_id, admin, reader)
    for node in (reader, excluded, relay):
        node.stop()
    intact_payloads = read_membership_payloads(relay)
    relay.start()
    admin.call("DELETE", f"/v1/groups/{group_id}/members/{excluded.user_id}")
    admin.publish("from the admin", group_id=group_id)
    wait_until(
        lambda: admin.count_stored_elsewhere(group_id=group_id) == 1,
        "the mirror has the exclusion",
    )
    admin.stop()
    rebuild_without_new_operations(relay, intact_payloads)
    reader.start(relay)
    return relay, admin, reader, group_id
