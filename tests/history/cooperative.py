"""Sets up a community with two relays and two groups, and compares what its devices show."""

import argparse
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from client import POLL_OPTION_COUNT, PRIVATE_MARKER, Client, Group, Model
from network import CallError, History, Node, wait_until
from registers import Key, Knowledge

DELIVERY_TIMEOUT_S = 60
# After DELIVERY_TIMEOUT_S the wait continues, to distinguish a delay from a loss.
LOSS_TIMEOUT_S = 180
MEMBER_BRIDGES = {"admin": "lan", "bob": "lan", "officer": "lan", "dave": "wan", "muted": "wan"}


class Cooperative:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.random = options, random.Random(options.seed)
        self.history, self.model = History(options.output_directory / "history.jsonl"), Model()
        self.nodes: dict[str, Node] = {}
        self.clients: dict[str, Client] = {}
        self.delivery_times_s: dict[str, float] = {}
        self.enrolled_names: set[str] = set()
        self.is_withdrawn = False

    def add_node(self, name: str, bridge: str, *flags: str, is_relay: bool = False) -> Node:
        node = Node(name, bridge, self.options, self.history)
        node.flags += ["--relay", "--public-address", node.address] if is_relay else []
        node.start(*flags)
        self.nodes[name] = node
        return node

    def add_client(self, node: Node, *groups: Group) -> Client:
        client = self.clients[node.name] = Client(node, self.model, self.options.seed)
        client.groups += groups
        return client

    def create_community(self) -> None:
        office = self.office = self.add_node("office", "wan")
        office.call("PUT", "/community", {"name": "cooperative"})
        self.relays = [self.add_node(name, "wan", is_relay=True) for name in ("relay1", "relay2")]
        office.call("POST", "/peers", {"address": self.relays[0].address})
        for relay in self.relays:
            relay.call("PUT", "/relay/community", office.call("POST", "/community/relay-codes", {}))
            wait_until(
                lambda relay=relay: relay.address in str(office.call("GET", "/community")),
                f"the office lists {relay.name}",
            )
        names = [*MEMBER_BRIDGES, "withdrawn", *(f"new{i}" for i in range(self.options.rounds))]
        rows = "".join(f"{name},village\n" for name in names)
        office.call("POST", "/community/register", f"name,village\n{rows}".encode())
        self.cards = {card["name"]: card for card in office.list_all("/community/cards", "cards")}

    def enrol_node(self, node: Node, card_name: str) -> None:
        node.call("PUT", "/enrolment", {"code": self.cards[card_name]["code"]})
        self.enrolled_names.add(card_name)

    def create_groups(self) -> None:
        for name, bridge in (MEMBER_BRIDGES | {"withdrawn": "lan"}).items():
            self.enrol_node(self.add_node(name, bridge), name)
        members = [self.nodes[name] for name in MEMBER_BRIDGES]
        admin, village = members[0], {"village_id": self.cards["admin"]["village_id"]}
        wait_until(lambda: get_enrolment_state(admin) == "enrolled", "the admin has enrolled")
        self.groups = []
        for mirrors in (self.relays, []):
            body = {"name": PRIVATE_MARKER, "mirror_ids": [mirror.user_id for mirror in mirrors]}
            group_id = admin.call("POST", "/groups", body)["group_id"]
            self.groups.append(Group(group_id, admin.user_id, self.nodes["muted"].user_id))
        self.village_group, unmirrored = self.groups
        offer = admin.call("POST", f"/groups/{self.village_group.group_id}/cards", village)
        self.office.call("POST", "/community/groups", offer)
        for node in members[1:]:
            path = f"/groups/{unmirrored.group_id}/members"
            node.call("POST", "/groups/join", admin.call("POST", path, {"user_id": node.user_id}))
        for primary in members[:2]:
            code = primary.call("POST", "/devices/link-codes", {})["code"]
            flags = ("--link", code, "--peer", self.relays[1].address)
            members.append(self.add_node(f"{primary.name}2", "wan", *flags))
            members[-1].user_id = primary.user_id
        for node in members:
            self.add_client(node, *self.groups)
            for group in self.groups:
                wait_for_membership(node, group)
        wait_for_membership(self.nodes["withdrawn"], self.village_group)
        officer = self.nodes["officer"]
        body = {"name": "officer", "title": "head", **village}
        self.office.call("PUT", f"/community/officers/{officer.user_id}", body)
        self.clients["officer"].channel_fields = village
        self.add_client(self.office).channel_fields = village
        poll = {"options": list(map(str, range(POLL_OPTION_COUNT))), "is_multiple_choice": True}
        for group in self.groups:
            group.poll_id = self.clients["bob"].send_message(group, "poll", poll=poll)
            group.list_id = self.clients["dave"].send_message(group, "list", is_sign_up_list=True)
            # A report is sealed only to the admin's devices that have a log in the group.
            self.clients["admin2"].send_message(group)
            for name in MEMBER_BRIDGES:
                entry_id = self.clients[name].send_message(group, "editable")
                group.editable_ids[self.nodes[name].user_id] = entry_id

    def wait_for_delivery(self, phase: str, list_problems: Callable[[], list[str]]) -> None:
        start = time.monotonic()
        while True:
            try:
                problems = list_problems()
            except CallError as error:
                problems = [str(error)]
            elapsed_s = time.monotonic() - start
            if not problems or elapsed_s > LOSS_TIMEOUT_S:
                break
            last_problem = problems[0]
            self.history.record_event("pending", phase=phase, problems=problems[:20])
            time.sleep(1)
        self.delivery_times_s[phase] = round(elapsed_s, 1)
        if problems:
            for problem in problems[:10]:
                self.history.record_violation(f"{phase}, after {elapsed_s:.0f} s: {problem}")
            raise TimeoutError(f"{phase}: {len(problems)} differences remain")
        if elapsed_s > DELIVERY_TIMEOUT_S:
            self.history.record_violation(f"{phase} took {elapsed_s:.0f} s: {last_problem}")

    def list_differences(self, clients: list[Client], expected: Knowledge) -> list[str]:
        """Each client must show what any of them knows, and all must agree."""
        with ThreadPoolExecutor() as executor:
            states = list(executor.map(Client.read_state, clients))
        for client in clients:
            expected.merge_knowledge(client.knowledge)
        problems: list[str] = []
        first_values: dict[Key, tuple[str, object]] = {}
        for client, (values, results) in zip(clients, states):
            for key, value in values.items():
                if problem := self.model.registers.check_read(key, value, expected):
                    problems.append(f"{client.node.name}: {problem}")
            for key, value in (values | results).items():
                name, first_value = first_values.setdefault(key, (client.node.name, value))
                if value != first_value:
                    problems.append(f"{client.node.name} and {name} differ on {key}")
        return problems

    def list_enrolment_problems(self) -> list[str]:
        group_id, problems = self.village_group.group_id, []
        expected = {name: "enrolled" for name in self.clients if name != "office"}
        expected["withdrawn"] = "withdrawn" if self.is_withdrawn else "enrolled"
        expected["copier"] = "waiting_for_approval"
        rows = self.nodes["admin"].list_all(f"/groups/{group_id}/members", "members")
        roster = {row["user_id"] for row in rows}
        for name, expected_state in expected.items():
            node = self.nodes[name]
            state = get_enrolment_state(node)
            memberships = {node.user_id in roster, node.get_group_state(group_id) == "member"}
            if state != expected_state or memberships != {expected_state == "enrolled"}:
                problems.append(f"{name} is {state}, expected {expected_state}: {memberships}")
        names = {self.nodes[name].user_id: name for name in self.clients if name in self.cards}
        for client in self.clients.values():
            if client.groups:
                body = {"group_id": group_id, "user_ids": list(names)}
                badges = client.node.call("POST", "/badges", body)["badges"]
                if {badge["user_id"]: badge["attested_name"] for badge in badges} != names:
                    problems.append(f"{client.node.name} has the badges {badges}")
        for card in self.office.list_all("/community/cards", "cards"):
            state = "used" if card["name"] in self.enrolled_names else "unused"
            if card["name"] != "withdrawn" and card["state"] != {"dave": "contested"}.get(
                card["name"], state
            ):
                problems.append(f"the card of {card['name']} is {card['state']}")
        return problems

    def list_alert_problems(self) -> list[str]:
        return [
            f"{name} has no alert for an unread warning"
            for name, client in self.clients.items()
            if any(post["kind"] == "warning" and not post["is_read"] for post in client.posts)
            and not any(
                alert["kind"] == "urgent_notice"
                for alert in client.node.call("GET", "/alerts")["alerts"]
            )
        ]

    def check_files(self, phase: str) -> None:
        """One random member downloads each file, unless a restore removed its only copy."""
        pending = []
        for group in self.groups:
            readers = [client for client in self.clients.values() if group in client.groups]
            blob_ids = set(readers[0].list_blob_ids(group)) - self.model.restored_blob_ids
            pending += [(self.random.choice(readers), group, blob_id) for blob_id in blob_ids]

        def try_download(download: tuple[Client, Group, str]) -> str | None:
            try:
                download[0].download_file(*download[1:], timeout_s=DELIVERY_TIMEOUT_S)
            except CallError as error:
                return str(error)
            return None

        def list_failures() -> list[str]:
            with ThreadPoolExecutor(4) as executor:
                failures = list(executor.map(try_download, pending))
            pending[:] = [download for download, failure in zip(pending, failures) if failure]
            return [failure for failure in failures if failure]

        self.wait_for_delivery(phase, list_failures)

    def end_mutes(self) -> list[str]:
        """Only the end of a mute shows every message of the muted member."""
        admin = self.clients["admin"]
        values, _ = admin.read_state()
        groups = [g for g in self.groups if values.get(("mute", g.group_id, g.muted_id))]
        for group in groups:
            admin.set_mute(group, False)
        return [f"the mute in {group.group_id} has just ended" for group in groups]

    def list_final_problems(self) -> list[str]:
        expected = Knowledge()
        expected.merge_knowledge(self.model.confirmed)
        return (
            self.list_enrolment_problems()
            + self.list_differences(list(self.clients.values()), expected)
            + self.list_alert_problems()
            + self.end_mutes()
        )


def is_acknowledged(call: Callable[[], object]) -> bool:
    try:
        call()
    except CallError:
        return False
    return True


def get_enrolment_state(node: Node) -> str | None:
    community = node.call("GET", "/community")["community"]
    return community and community["enrolment"] and community["enrolment"]["state"]


def wait_for_membership(node: Node, group: Group) -> None:
    wait_until(lambda: node.get_group_state(group.group_id) == "member", f"{node.name} joins")
