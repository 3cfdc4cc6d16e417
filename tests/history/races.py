"""Races with a documented outcome. In each, a device writes while it is cut off."""

import contextlib
import time
from collections.abc import Callable, Iterator

from client import Client, get_post_kind, make_text
from cooperative import Cooperative, is_acknowledged, wait_for_membership
from network import Node, wait_until
from registers import Knowledge

# How long a check waits for an effect that must not occur.
OBSERVATION_DURATION_S = 5


@contextlib.contextmanager
def cut_off(cooperative: Cooperative, node: Node) -> Iterator[None]:
    """Disconnects node for the block. Then kills and restarts it and a random other node."""
    cooperative.history.record_event("cut", node=node.name)
    node.set_connected(False)
    yield
    other = cooperative.random.choice([n for n in cooperative.nodes.values() if n is not node])
    for killed in (node, other):
        cooperative.history.record_event("kill", node=killed.name)
        killed.kill()
        killed.start()
    node.set_connected(True)


def wait_for_clients(
    cooperative: Cooperative,
    phase: str,
    is_expected: Callable[[Client], object] = lambda _: True,
    absent: Node | None = None,
) -> None:
    """Waits until all clients except that of absent agree, and is_expected holds for each member."""
    clients = [client for client in cooperative.clients.values() if client.node is not absent]
    cooperative.wait_for_delivery(
        phase,
        lambda: (
            cooperative.list_differences(clients, Knowledge())
            + [
                f"{client.node.name} lacks the expected state"
                for client in clients
                if client.groups and not is_expected(client)
            ]
        ),
    )


def has_search_result(client: Client, word: str) -> bool:
    return bool(client.node.call("GET", f"/search?q={word}")["entries"])


def write_ineffective_records(cooperative: Cooperative, node: Node) -> None:
    """Writes records that the registers do not know, so that any read of one is a violation."""
    group = cooperative.village_group
    node.call("PUT", f"/messages/{group.poll_id}/vote", {"option_indexes": [19]})
    node.call("PUT", f"/messages/{group.poll_id}/reaction", {"emoji": "🍵"})
    node.call("PUT", f"/messages/{group.list_id}/sign-up", {"note": "after the cut-off"})
    node.call("PUT", f"/messages/{group.editable_ids[node.user_id]}/text", {"text": "late"})
    node.call("PUT", f"/groups/{group.group_id}/nickname", {"name": "late"})


def check_recall_of_edited_message(cooperative: Cooperative) -> None:
    group, clients = cooperative.village_group, cooperative.clients
    text = make_text("recalled")
    body = {"group_id": group.group_id, "content": {"text": text}}
    key = ("message", group.group_id, text)
    entry_id = clients["bob"].write_register(key, True, "POST", "/entries", body)["entry_id"]
    quote_id = clients["dave"].send_message(group, "quote", reply_to=entry_id)
    wait_for_clients(cooperative, "quote")
    with cut_off(cooperative, clients["bob2"].node):
        clients["bob2"].node.call("PUT", f"/messages/{entry_id}/text", {"text": "erasededit"})
        clients["bob"].write_register(key, None, "POST", f"/messages/{entry_id}/recall")

    def is_erased(client: Client) -> bool:
        quote = client.node.call("GET", f"/entries/{quote_id}")["quote"]
        is_found = has_search_result(client, "erasededit")
        return (quote["state"], quote["text"], is_found) == ("deleted", None, False)

    clients["bob2"].send_message(group)
    wait_for_clients(cooperative, "recall", is_erased)


def check_confirmation_of_earlier_text(cooperative: Cooperative) -> None:
    group, clients = cooperative.village_group, cooperative.clients
    with cut_off(cooperative, clients["dave"].node):
        clients["admin"].edit_message(group)
        clients["dave"].confirm_message(group)
        clients["dave"].send_message(group)
    wait_for_clients(
        cooperative, "confirmation", lambda c: not c.read_group(group)[1]["confirmations"]
    )


def check_message_during_mute(cooperative: Cooperative) -> None:
    group, admin, muted = (
        cooperative.village_group,
        *map(cooperative.clients.get, ("admin", "muted")),
    )
    with cut_off(cooperative, muted.node):
        admin.set_mute(group, True)
        wait_for_clients(cooperative, "mute", absent=muted.node)
        entry_id = muted.send_message(group)
        muted.set_vote(group)
    key = ("mute", group.group_id, group.muted_id)
    wait_until(lambda: muted.read_state()[0][key], "the muted member lists its mute")
    time.sleep(OBSERVATION_DURATION_S)
    if is_acknowledged(lambda: muted.send_message(group)):
        cooperative.history.record_violation("a muted member sends a message")
    if is_acknowledged(lambda: admin.node.call("GET", f"/entries/{entry_id}")):
        cooperative.history.record_violation("the admin shows a message from after the mute")
    admin.set_mute(group, False)
    wait_for_clients(cooperative, "end of the mute")


def check_dismissal_of_officer(cooperative: Cooperative) -> None:
    office, officer = cooperative.clients["office"], cooperative.clients["officer"]
    body = {"text": "flood", "is_urgent": True, **officer.channel_fields}
    key = ("post", "community", "flood")
    entry_id = officer.write_register(key, True, "POST", "/community/posts", body)["entry_id"]
    path = f"/community/posts/{entry_id}/all-clear"
    wait_for_clients(cooperative, "warning")
    with cut_off(cooperative, officer.node):
        office.node.call("DELETE", f"/community/officers/{officer.node.user_id}")
        wait_for_clients(
            cooperative,
            "dismissal",
            lambda client: not client.node.call("GET", "/community")["community"]["officers"],
            absent=officer.node,
        )
        officer.node.call("POST", path, {"text": "ineffective all-clear"})
        officer.node.call("POST", "/community/posts", body | {"text": "ineffective warning"})
    wait_until(
        lambda: not officer.node.call("GET", "/community")["community"]["officers"],
        "the officer lists its dismissal",
    )
    officer.channel_fields = None
    time.sleep(OBSERVATION_DURATION_S)

    def get_kind(client: Client) -> str:
        return next(get_post_kind(post) for post in client.posts if post["entry_id"] == entry_id)

    wait_for_clients(cooperative, "late all-clear", lambda client: get_kind(client) == "warning")
    office.write_register(("post", "community", "over"), True, "POST", path, {"text": "over"})
    wait_for_clients(cooperative, "all-clear", lambda client: get_kind(client) == "ended_warning")


def check_revocation(cooperative: Cooperative) -> None:
    node = cooperative.clients.pop("bob2").node
    with cut_off(cooperative, node):
        write_ineffective_records(cooperative, node)
        device_id = node.call("GET", "/status")["device_id"]
        cooperative.nodes["bob"].call("DELETE", f"/devices/{device_id}")
        for group in cooperative.groups:
            cooperative.clients["bob"].send_message(group)
        wait_for_clients(cooperative, "revocation")
    wait_until(lambda: node.call("GET", "/status")["is_removed"], "bob2 lists its revocation")
    time.sleep(OBSERVATION_DURATION_S)
    wait_for_clients(cooperative, "records of a revoked device")


def check_recovery(cooperative: Cooperative) -> None:
    """A user loses its only device, and recovers with the phrase."""
    node = cooperative.clients.pop("officer").node
    phrase_path = cooperative.options.output_directory / "phrase"
    phrase_path.write_text(node.call("GET", "/recovery-phrase")["phrase"])
    node.kill()
    del cooperative.nodes["officer"]
    flags = ("--recover-file", str(phrase_path), "--peer", cooperative.relays[1].address)
    recovered = cooperative.add_node("recovered", "lan", *flags)
    recovered.user_id = node.user_id
    cooperative.add_client(recovered, *cooperative.groups)
    wait_for_clients(cooperative, "recovery")


def check_retirement_of_relay(cooperative: Cooperative) -> None:
    """A file outlasts both its uploader and the retired relay that was its only mirror."""
    (retiring, successor), clients = cooperative.relays, cooperative.clients
    group, office = cooperative.groups[1], cooperative.office
    mirrors_path = f"/groups/{group.group_id}/mirrors"
    clients["admin"].node.call("PUT", mirrors_path, {"mirror_ids": [retiring.user_id]})
    wait_for_membership(retiring, group)
    wait_for_clients(cooperative, "new mirror")
    clients["dave"].send_file(group, "application/pdf")
    blob_id = next(reversed(cooperative.model.files))
    wait_until(
        lambda: clients["dave"].read_state() and blob_id in cooperative.model.confirmed_blob_ids,
        "the file is stored elsewhere",
    )
    path = f"/community/relays/{retiring.user_id}"
    office.call("PUT", f"{path}/successor", {"successor_id": successor.user_id})
    wait_until(
        lambda: "safe_to_unplug" in str(office.call("GET", "/community/relays")),
        "the relay is safe to unplug",
    )
    retiring.set_connected(False)
    office.call("DELETE", path)
    others = [c.node for name, c in clients.items() if c.groups and name != "muted"]
    for node in others:
        node.set_connected(False)

    def list_problems() -> list[str]:
        clients["muted"].read_state()
        if blob_id not in clients["muted"].list_blob_ids(group):
            return ["the successor has not delivered the message"]
        clients["muted"].download_file(group, blob_id, timeout_s=30)
        return []

    cooperative.wait_for_delivery("successor", list_problems)
    for node in others:
        node.set_connected(True)
    wait_for_clients(cooperative, "retirement")


def check_freed_files(cooperative: Cooperative, phase: str) -> None:
    """Every device frees the space of its chats, which must leave a copy of each file."""
    for client in cooperative.clients.values():
        for group in client.groups:
            client.node.call("DELETE", f"/storage/chats/{group.group_id}")
    cooperative.check_files(phase)


def check_races(cooperative: Cooperative) -> None:
    check_recall_of_edited_message(cooperative)
    check_confirmation_of_earlier_text(cooperative)
    check_message_during_mute(cooperative)
    check_freed_files(cooperative, "freed files")
    check_dismissal_of_officer(cooperative)
    check_revocation(cooperative)
    check_retirement_of_relay(cooperative)
    check_freed_files(cooperative, "freed files after the retirement")
    # Last, because the lost device can be the only keeper of a freed file.
    check_recovery(cooperative)
