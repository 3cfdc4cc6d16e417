"""A client of one device. It writes at random, and checks every read against the registers."""

import contextlib
import itertools
import random
import threading
from collections import Counter
from dataclasses import dataclass, field

from network import CallError, Node
from registers import Key, Knowledge, Registers

# Starts every private text and file, so that a search of a disk finds them.
PRIVATE_MARKER = "zqprivatezq"
POLL_OPTION_COUNT = 20
OPEN_REPORT_COUNT_MAX = 10
serial_numbers = itertools.count(1)


@dataclass
class Group:
    group_id: str
    admin_id: str
    # The member whom the admin mutes. A mute cuts off its edits, so it writes none.
    muted_id: str
    poll_id: str = ""
    list_id: str = ""
    # Maps each user id to the message that the user edits. These are never recalled.
    editable_ids: dict[str, str] = field(default_factory=dict)
    report_counts: Counter[str] = field(default_factory=Counter)


@dataclass
class Model:
    registers: Registers = field(default_factory=Registers)
    # The messages that a device has marked stored_elsewhere. No restore excuses their loss.
    confirmed: Knowledge = field(default_factory=Knowledge)
    confirmed_blob_ids: set[str] = field(default_factory=set)
    # Maps each blob id to its content and its uploader.
    files: dict[str, tuple[bytes, "Client"]] = field(default_factory=dict)
    # Uploads that a restore removed before any peer had confirmed them.
    restored_blob_ids: set[str] = field(default_factory=set)


def make_text(kind: str) -> str:
    return f"{PRIVATE_MARKER} {kind} {next(serial_numbers)}"


def get_post_kind(post: dict) -> str:
    """Omits the expiry, which depends on the reader's clock."""
    return post["kind"].removeprefix("expired_")


class Client:
    def __init__(self, node: Node, model: Model, seed: int) -> None:
        self.node, self.model = node, model
        self.random = random.Random(f"{seed} {node.name}")
        # Held during each step, so that a restore resets knowledge between steps.
        self.lock = threading.Lock()
        self.knowledge = Knowledge()
        self.groups: list[Group] = []
        self.channel_fields: dict | None = None
        self.timelines: dict[str, list[dict]] = {}
        self.reports: dict[str, list[dict]] = {}
        self.posts: list[dict] = []

    def write_register(
        self, key: Key, value: object, method: str, path: str, body: object = None
    ) -> dict:
        write = self.model.registers.begin_write(key, value, self.knowledge)
        try:
            response = self.node.call(method, path, body)
        except CallError as error:
            write.is_refused = 400 <= error.status < 500
            raise
        self.knowledge.add_write(key, write)
        self.node.history.record_event(f"acknowledged {key[0]}")
        return response

    def set_or_clear(self, key: Key, value: object, path: str, body: dict) -> None:
        if self.random.random() < 0.2:
            self.write_register(key, None, "DELETE", path)
        else:
            self.write_register(key, value, "PUT", path, body)

    def send_message(self, group: Group, kind: str = "message", **fields: object) -> str:
        text = make_text(kind)
        body = {"group_id": group.group_id, "content": {"text": text, **fields}}
        key = ("message", group.group_id, text)
        return self.write_register(key, True, "POST", "/entries", body)["entry_id"]

    def send_file(self, group: Group, media_type: str | None = None) -> None:
        size = self.random.choice([2_000, 40_000, 300_000])
        content = make_text("file").encode() + self.random.randbytes(size)
        blob_id = self.node.call("POST", f"/blobs?group_id={group.group_id}", content)["blob_id"]
        self.model.files[blob_id] = (content, self)
        # Audio is prefetched, and the other type is fetched when it is read.
        media_type = media_type or self.random.choice(["audio/mpeg", "application/pdf"])
        attachment = {"blob_id": blob_id, "name": "f", "media_type": media_type}
        self.send_message(group, attachments=[attachment | {"size": len(content)}])

    def list_blob_ids(self, group: Group) -> list[str]:
        contents = (entry["content"] for entry in self.timelines[group.group_id])
        return [file["blob_id"] for content in contents for file in content.get("attachments", ())]

    def download_file(self, group: Group, blob_id: str, timeout_s: float) -> None:
        path = f"/blobs/{blob_id}?group_id={group.group_id}"
        if self.node.call("GET", path, timeout_s=timeout_s) != self.model.files[blob_id][0]:
            self.node.history.record_violation(f"{self.node.name}: file {blob_id} is altered")
        self.node.history.record_event("download")

    def download_random_file(self, group: Group) -> None:
        if blob_ids := self.list_blob_ids(group):
            self.download_file(group, self.random.choice(blob_ids), timeout_s=1)

    def recall_message(self, group: Group) -> None:
        own_entries = [
            entry
            for entry in self.timelines[group.group_id]
            if entry["author"] == self.node.user_id and " message " in entry["content"]["text"]
        ]
        if own_entries:
            entry = self.random.choice(own_entries)
            key = ("message", group.group_id, entry["content"]["text"])
            self.write_register(key, None, "POST", f"/messages/{entry['entry_id']}/recall")

    def edit_message(self, group: Group) -> None:
        entry_id, text = group.editable_ids.get(self.node.user_id), make_text("edit")
        if entry_id and self.node.user_id != group.muted_id:
            key = ("edit", group.group_id, entry_id)
            self.write_register(key, text, "PUT", f"/messages/{entry_id}/text", {"text": text})

    def set_reaction(self, group: Group) -> None:
        emoji = "".join(chr(0x1F600 + int(digit)) for digit in str(next(serial_numbers)))
        key = ("reaction", group.group_id, self.node.user_id)
        self.set_or_clear(key, emoji, f"/messages/{group.poll_id}/reaction", {"emoji": emoji})

    def set_vote(self, group: Group) -> None:
        bits = next(serial_numbers) if self.random.random() > 0.2 else 0
        indexes = [index for index in range(POLL_OPTION_COUNT) if bits >> index & 1]
        key, path = ("vote", group.group_id, self.node.user_id), f"/messages/{group.poll_id}/vote"
        self.write_register(key, indexes or None, "PUT", path, {"option_indexes": indexes})

    def set_row(self, group: Group) -> None:
        key, note = ("row", group.group_id, self.node.user_id), make_text("note")
        self.set_or_clear(key, note, f"/messages/{group.list_id}/sign-up", {"note": note})

    def set_nickname(self, group: Group) -> None:
        key, name = ("nickname", group.group_id, self.node.user_id), make_text("name")
        self.set_or_clear(key, name, f"/groups/{group.group_id}/nickname", {"name": name})

    def confirm_message(self, group: Group) -> None:
        self.node.call("PUT", f"/messages/{group.editable_ids[group.admin_id]}/confirmation")

    def report_message(self, group: Group) -> None:
        if group.report_counts[self.node.user_id] < OPEN_REPORT_COUNT_MAX - 1:
            group.report_counts[self.node.user_id] += 1
            reason = make_text("reason")
            path = f"/messages/{group.editable_ids[group.admin_id]}/report"
            key = ("report", group.group_id, reason)
            self.write_register(key, True, "POST", path, {"reason": reason})

    def close_report(self, group: Group) -> None:
        for report in self.reports[group.group_id][:1]:
            path = f"/groups/{group.group_id}/reports/{report['report_id']}"
            self.write_register(("report", group.group_id, report["reason"]), None, "DELETE", path)

    def pin_message(self, group: Group) -> None:
        entry_id, path = self.send_message(group, "pin"), f"/groups/{group.group_id}/announcement"
        self.set_or_clear(("pin", group.group_id), entry_id, path, {"entry_id": entry_id})

    def set_mute(self, group: Group, is_muted: bool | None = None) -> None:
        key = ("mute", group.group_id, group.muted_id)
        path, reason = f"/groups/{group.group_id}/muted/{group.muted_id}", make_text("mute")
        if self.random.random() < 0.5 if is_muted is None else is_muted:
            self.write_register(key, reason, "PUT", path, {"reason": reason})
        else:
            self.write_register(key, None, "DELETE", path)

    def publish_official_post(self) -> None:
        text = f"official {next(serial_numbers)}"
        warnings = [
            post
            for post in self.posts
            if post["kind"] == "warning" and post["author"] == self.node.user_id
        ]
        path = "/community/posts"
        body = {"text": text, "is_urgent": self.random.random() < 0.7, **self.channel_fields}
        if warnings and self.random.random() < 0.3:
            path, body = f"{path}/{warnings[0]['entry_id']}/all-clear", {"text": text}
        self.write_register(("post", "community", text), True, "POST", path, body)

    def can_read(self, key: Key) -> bool:
        return key[1] == "community" or any(
            group.group_id == key[1] and (key[0] != "report" or group.admin_id == self.node.user_id)
            for group in self.groups
        )

    def read_group(self, group: Group) -> tuple[dict[Key, object], object]:
        """Returns the registers' values, and the derived results on which all members must agree."""
        group_id, node = group.group_id, self.node
        values: dict[Key, object] = {}
        entries = self.timelines[group_id] = node.list_all(
            "/timeline", "entries", group_id=group_id
        )
        for entry in entries:
            key = ("message", group_id, entry["content"]["text"])
            values[key] = "duplicated" if key in values else True
            if entry["entry_id"] in group.editable_ids.values():
                values["edit", group_id, entry["entry_id"]] = entry["edited_text"]
            if entry["author"] == node.user_id and entry["stored_elsewhere"]:
                for write in self.model.registers.writes[key][1:2]:
                    self.model.confirmed.add_write(key, write)
                attachments = entry["content"].get("attachments", ())
                self.model.confirmed_blob_ids.update(file["blob_id"] for file in attachments)
        shown_ids = {entry["entry_id"] for entry in entries}
        poll_rows, list_rows, confirmations = (
            node.list_all(f"/messages/{entry_id}/responses", "responses")
            if entry_id in shown_ids
            else []
            for entry_id in (group.poll_id, group.list_id, group.editable_ids[group.admin_id])
        )
        for row in poll_rows:
            values["reaction", group_id, row["user_id"]] = row["emoji"]
            values["vote", group_id, row["user_id"]] = row["option_indexes"] or None
        for row in list_rows:
            values["row", group_id, row["user_id"]] = row["note"]
        members = node.list_all(f"/groups/{group_id}/members", "members")
        for member in members:
            values["mute", group_id, member["user_id"]] = member["mute_reason"]
            values["nickname", group_id, member["user_id"]] = member["nickname"]
        if announcement := node.call("GET", f"/groups/{group_id}/announcement")["announcement"]:
            values["pin", group_id] = announcement["message"]["entry_id"]
        if node.user_id == group.admin_id:
            self.reports[group_id] = node.list_all(f"/groups/{group_id}/reports", "reports")
            values |= {("report", group_id, row["reason"]): True for row in self.reports[group_id]}
        polls = [entry["poll"] for entry in entries if entry["poll"]]
        return values, {
            "order": [entry["entry_id"] for entry in entries],
            "roster": sorted(member["user_id"] for member in members),
            "vote counts": [option["vote_count"] for poll in polls for option in poll["options"]],
            "row order": sorted((row["user_id"], row["row_number"]) for row in list_rows),
            "confirmations": sorted(row["user_id"] for row in confirmations if row["is_confirmed"]),
        }

    def read_state(self) -> tuple[dict[Key, object], dict[Key, object]]:
        """Reads and checks every register. Returns their values and the derived results."""
        self.posts = self.node.list_all("/community/posts", "posts")
        values: dict[Key, object] = {("post", "community", row["text"]): True for row in self.posts}
        results: dict[Key, object] = {
            ("kinds", "community"): sorted((row["text"], get_post_kind(row)) for row in self.posts)
        }
        for group in self.groups:
            group_values, group_results = self.read_group(group)
            values |= group_values
            results |= {(name, group.group_id): result for name, result in group_results.items()}
        keys = {*values, *filter(self.can_read, self.model.registers.list_keys())}
        values = {key: values.get(key) for key in keys}
        for key, value in values.items():
            if violation := self.model.registers.check_read(key, value, self.knowledge):
                self.node.history.record_violation(f"{self.node.name}: {violation}")
        return values, results

    def write_randomly(self) -> None:
        if self.channel_fields is not None and self.random.random() < 0.12:
            self.publish_official_post()
        if not self.groups:
            return
        group = self.random.choice(self.groups)
        actions = [self.send_message, self.send_file, self.recall_message, self.confirm_message]
        actions += [self.download_random_file, self.set_nickname]
        actions += 2 * [self.edit_message, self.set_reaction, self.set_vote, self.set_row]
        if self.node.user_id == group.admin_id:
            actions += [self.pin_message, self.pin_message, self.set_mute, self.close_report]
        else:
            actions.append(self.report_message)
        self.random.choice(actions)(group)

    def run_load(self, stop: threading.Event) -> None:
        while not stop.wait(self.random.uniform(0.3, 1.2)):
            with self.lock, contextlib.suppress(CallError):
                self.read_state()
                for _ in range(4):
                    self.write_randomly()
