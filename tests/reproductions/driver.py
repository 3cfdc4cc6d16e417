"""Black-box driver for the release binary, through its command line and HTTP API.

Nodes use loopback, --no-discovery and free ports. At exit the driver kills them and removes SCRATCH.
The binary is target/release/shardfeed in the current directory, or $SHARDFEED_BINARY.
"""

import atexit
import base64
import http.client
import json
import os
import queue
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

# Any other status but 0 means that the set-up failed.
FINAL_CHECK_FAILURE_STATUS = 3
SCRATCH = Path(tempfile.mkdtemp(prefix="shardfeed-"))
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
processes: list[subprocess.Popen] = []
port_reservations: list[socket.socket] = []

# The default action of SIGTERM would skip clean_up.
signal.signal(signal.SIGTERM, lambda signal_number, _: sys.exit(128 + signal_number))


@atexit.register
def clean_up() -> None:
    for process in processes:
        process.kill()
        process.wait()
    shutil.rmtree(SCRATCH, ignore_errors=True)


def require(condition, message: str) -> None:
    if not condition:
        print(message)
        sys.exit(1)


def report_figure(description: str, figure, is_correct: bool) -> None:
    """Prints the last line and exits, with status 0 only if is_correct."""
    print(f"{description}: {figure}")
    sys.exit(0 if is_correct else FINAL_CHECK_FAILURE_STATUS)


def report_failures(description: str, failure_count: int) -> None:
    report_figure(description, failure_count, failure_count == 0)


def get_binary(name: str) -> str:
    override = os.environ.get("SHARDFEED_BINARY") if name == "shardfeed" else None
    path = Path(override or f"target/release/{name}")
    require(path.exists(), f"{path} is missing: run cargo build --release")
    return str(path.resolve())


def find_faketime_library() -> str:
    root = Path("/usr/lib")
    paths = sorted(
        [*root.glob("faketime/libfaketimeMT.so*"), *root.glob("*/faketime/libfaketimeMT.so*")]
    )
    require(paths, f"libfaketimeMT.so is missing under {root}: install the faketime package")
    return str(paths[0])


def allocate_address() -> str:
    """Reserves a free loopback port until exit, so that no other socket gets it while its node is stopped.

    The reservation is bound but does not listen, so a listener with SO_REUSEADDR can bind the same port.
    """
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    port_reservations.append(reservation)
    return f"127.0.0.1:{reservation.getsockname()[1]}"


def poll_until(predicate, timeout_s: float = 60) -> bool:
    """Returns whether predicate became true within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def wait_until(predicate, description: str, timeout_s: float = 60) -> float:
    """Returns the seconds until predicate became true. Exits with status 1 after timeout_s."""
    start = time.monotonic()
    require(poll_until(predicate, timeout_s), f"timeout after {timeout_s} s: {description}")
    return time.monotonic() - start


def make_text(length: int = 200) -> str:
    return base64.b64encode(os.urandom(length)).decode()[:length]


class Node:
    """One `shardfeed run` process.

    flags apply to every start and first_flags only to the first. clock_offset_s shifts the process's wall clock
    with libfaketime. Both clock_offset_s and binary are attributes that the next start reads again.
    """

    def __init__(
        self,
        name: str,
        *peers,
        flags=(),
        first_flags=(),
        clock_offset_s: int = 0,
        binary: str | None = None,
    ):
        self.name, self.directory, self.log_path = name, SCRATCH / name, SCRATCH / f"{name}.log"
        self.address = allocate_address()
        self.flags, self.clock_offset_s = list(flags), clock_offset_s
        self.binary = binary or get_binary("shardfeed")
        self.start(*peers, flags=first_flags)

    def start(self, *peers, flags=()) -> None:
        api_path = self.directory / "api.json"
        api_path.unlink(missing_ok=True)
        command = [
            self.binary,
            "run",
            "--data-dir",
            str(self.directory),
            "--no-discovery",
            "--listen",
            self.address,
            "--api",
            "127.0.0.1:0",
            *self.flags,
            *flags,
        ]
        for peer in peers:
            command += ["--peer", peer.address]
        environment = dict(os.environ)
        if self.clock_offset_s:
            environment |= {
                "LD_PRELOAD": find_faketime_library(),
                "FAKETIME": f"{self.clock_offset_s:+d}",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "NO_FAKE_STAT": "1",
            }
        with open(self.log_path, "a") as log_file:
            self.process = subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=log_file, env=environment
            )
        processes.append(self.process)
        wait_until(
            lambda: api_path.exists() or self.process.poll() is not None,
            f"{self.name} writes api.json",
            30,
        )
        log_tail = " ".join(self.log_path.read_text(errors="replace").split())[-200:]
        require(
            api_path.exists(),
            f"{self.name} exited with status {self.process.returncode}: {log_tail}",
        )
        self.api = json.loads(api_path.read_text())
        self.address = self.api["listen"]
        self.user_id = self.get_status().get("user_id")

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()

    def call(self, method: str, path: str, body=None, timeout_s: float = 30):
        request = urllib.request.Request(
            self.api["url"] + path,
            None if body is None else json.dumps(body).encode(),
            method=method,
            headers={
                "Authorization": f"Bearer {self.api['token']}",
                "Content-Type": "application/json",
            },
        )
        with OPENER.open(request, timeout=timeout_s) as response:
            return json.loads(response.read() or "null")

    def send_bytes(
        self, method: str, path: str, body: bytes | None = None, timeout_s: float = 120
    ) -> tuple[int, bytes]:
        """Returns the HTTP status and the response body, also for an error status. Status 0 is a truncated body."""
        request = urllib.request.Request(
            self.api["url"] + path,
            body,
            method=method,
            headers={"Authorization": f"Bearer {self.api['token']}"},
        )
        try:
            with OPENER.open(request, timeout=timeout_s) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()
        except http.client.IncompleteRead as error:
            return 0, error.partial

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess:
        """Runs a `shardfeed` subcommand with --json against this node."""
        command = [self.binary, "--data-dir", str(self.directory), "--json", *arguments]
        return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)

    def list_doctor_problems(self) -> set[tuple[str, str]]:
        """Returns (code, severity) of each finding of `shardfeed doctor` whose severity is not "ok"."""
        findings = json.loads(self.run_command("doctor").stdout)["findings"]
        return {
            (finding["code"], finding["severity"])
            for finding in findings
            if finding["severity"] != "ok"
        }

    def get_status(self) -> dict:
        return self.call("GET", "/v1/status")

    def get_device_id(self) -> str:
        return self.get_status()["device_id"]

    def get_phrase(self) -> str:
        return self.call("GET", "/v1/recovery-phrase")["phrase"]

    def add_peer(self, peer) -> None:
        self.call("POST", "/v1/peers", {"address": peer.address})

    def list_all(self, resource: str, **query) -> list[dict]:
        rows, query = [], {**query, "limit": 1000}
        while True:
            page = self.call("GET", f"/v1/{resource}?{urllib.parse.urlencode(query)}")
            rows += page["entries" if resource == "search" else resource]
            if page["next"] is None:
                return rows
            query["after"] = page["next"]

    def get_texts(self, **query) -> set[str]:
        return {entry["content"].get("text") for entry in self.list_all("entries", **query)}

    def list_timeline(self, **query) -> list[dict]:
        """Returns the newest 1,000 timeline entries, oldest first."""
        return self.call("GET", f"/v1/timeline?{urllib.parse.urlencode({**query, 'limit': 1000})}")[
            "entries"
        ][::-1]

    def list_timeline_texts(self, **query) -> list[str]:
        return [entry["content"].get("text") for entry in self.list_timeline(**query)]

    def count_stored_elsewhere(self, **query) -> int:
        """Counts this user's timeline entries that are marked stored_elsewhere."""
        return sum(
            entry["stored_elsewhere"]
            for entry in self.list_timeline(**query)
            if entry["author"] == self.user_id
        )

    def get_stored_elsewhere_texts(self, **query) -> set[str]:
        """Returns the texts of this user's timeline entries that are marked stored_elsewhere."""
        own_entries = (
            entry for entry in self.list_timeline(**query) if entry["author"] == self.user_id
        )
        return {entry["content"].get("text") for entry in own_entries if entry["stored_elsewhere"]}

    def collect_hidden_texts(self, texts: set[str], duration_s: float) -> set[str]:
        """Lists the entries repeatedly for duration_s. Returns the texts that at least one list omitted."""
        hidden_texts, deadline = set(), time.monotonic() + duration_s
        while time.monotonic() < deadline:
            hidden_texts |= texts - self.get_texts()
            time.sleep(0.5)
        return hidden_texts

    def get_mirror_state(self, group_id: str) -> str | None:
        """Returns the mirror_state of the group's first mirror."""
        members = self.call("GET", f"/v1/groups/{group_id}/members")["members"]
        return next(
            (member["mirror_state"] for member in members if member["role"] == "mirror"), None
        )

    def list_member_ids(self, group_id: str) -> set[str]:
        return {
            member["user_id"]
            for member in self.call("GET", f"/v1/groups/{group_id}/members")["members"]
        }

    def publish(self, text: str, **target) -> dict:
        return self.call(
            "POST", "/v1/entries", {**(target or {"purpose": "posts"}), "content": {"text": text}}
        )

    def publish_large_texts(self, count: int, **target) -> set[str]:
        """Publishes count entries of 100 kB and returns their texts.

        Waits up to 5 s for each to be stored_elsewhere. A peer may refuse them, so the first timeout ends the waits.
        """
        query = urllib.parse.urlencode({**(target or {"author": self.user_id}), "limit": 1})
        texts, is_confirmed = {make_text(100_000) for _ in range(count)}, True
        for text in texts:
            self.publish(text, **target)
            is_confirmed = is_confirmed and poll_until(
                lambda: self.call("GET", f"/v1/timeline?{query}")["entries"][0]["stored_elsewhere"],
                5,
            )
        return texts

    def upload_file(self, content: bytes, group_id: str | None = None) -> str:
        status, body = self.send_bytes(
            "POST", "/v1/blobs" + (f"?group_id={group_id}" if group_id else ""), content
        )
        require(status in (200, 201), f"POST /v1/blobs returned status {status}: {body}")
        return json.loads(body)["blob_id"]

    def publish_file(self, content: bytes, group_id: str | None = None) -> tuple[str, str]:
        """Publishes an entry with the text "photo" and one attachment. Returns (entry_id, blob_id)."""
        blob_id = self.upload_file(content, group_id)
        attachment = {
            "blob_id": blob_id,
            "name": "photo.jpg",
            "media_type": "image/jpeg",
            "size": len(content),
        }
        target = {"group_id": group_id} if group_id else {"purpose": "posts"}
        entry = self.call(
            "POST",
            "/v1/entries",
            {**target, "content": {"text": "photo", "attachments": [attachment]}},
        )
        return entry["entry_id"], blob_id

    def download_file(self, blob_id: str, author: "Node", timeout_s: float = 120) -> bytes | None:
        """Returns the file's content, or None if the request failed or its body was truncated."""
        status, body = self.send_bytes(
            "GET", f"/v1/blobs/{blob_id}?author={author.user_id}", timeout_s=timeout_s
        )
        return body if status == 200 else None

    def follow(self, author: "Node", **options) -> None:
        self.call("PUT", f"/v1/follows/{author.user_id}", options)

    def is_synced(self) -> bool:
        return any(peer["connected"] and peer["synced"] for peer in self.get_status()["peers"])

    def get_group_state(self, group_id: str) -> str | None:
        return next(
            (group["state"] for group in self.list_all("groups") if group["group_id"] == group_id),
            None,
        )

    def get_waiting_reason(self, group_id: str) -> str | None:
        """Returns the group's `waiting_for`, or None once a deleted chat is erased and unlisted."""
        groups = self.list_all("groups")
        return next(
            (group["waiting_for"] for group in groups if group["group_id"] == group_id), None
        )

    def read_files(self) -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in self.directory.rglob("*") if path.is_file()}

    def has_bytes_on_disk(self, content: bytes) -> bool:
        return any(content in data for data in self.read_files().values())


def link_device(name: str, primary: Node, *peers, **options) -> Node:
    code = primary.call("POST", "/v1/devices/link-codes", {})["code"]
    device = Node(name, *peers, first_flags=("--link", code), **options)
    wait_until(lambda: device.get_status()["is_linked"], f"{name} is linked")
    return device


def recover_device(name: str, phrase: str, *peers) -> Node:
    phrase_path = SCRATCH / f"{name}.phrase"
    phrase_path.write_text(phrase)
    device = Node(name, *peers, first_flags=("--recover-file", str(phrase_path)))
    wait_until(lambda: device.get_status()["is_linked"], f"{name} is linked")
    return device


def create_group(admin: Node, *members: Node) -> str:
    group_id = admin.call("POST", "/v1/groups", {"name": "tea growers"})["group_id"]
    for member in members:
        invite = admin.call("POST", f"/v1/groups/{group_id}/members", {"user_id": member.user_id})
        member.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
        wait_until(
            lambda member=member: member.get_group_state(group_id) == "member",
            f"{member.name} joins",
        )
    return group_id


def set_mirror(admin: Node, group_id: str, mirror: Node) -> None:
    """Makes mirror the group's only mirror and waits until it has joined."""
    admin.call("PUT", f"/v1/groups/{group_id}/mirrors", {"mirror_ids": [mirror.user_id]})
    wait_until(
        lambda: mirror.get_group_state(group_id) == "member", f"{mirror.name} joins as the mirror"
    )


def exchange_messages(first: Node, second: Node, group_id: str) -> list[str]:
    """Alternates 3 questions by first and 3 answers by second, each after the previous one arrived.

    Returns the 6 texts in causal order.
    """
    texts = []
    for index in range(3):
        for sender, receiver, text in (
            (first, second, f"question{index}"),
            (second, first, f"answer{index}"),
        ):
            sender.publish(text, group_id=group_id)
            wait_until(
                lambda text=text, receiver=receiver: text in receiver.get_texts(group_id=group_id),
                f"{text} arrives",
            )
            texts.append(text)
            time.sleep(0.3)
    return texts


class Proxy:
    """TCP proxy that counts payload bytes in both directions and can drop its connections."""

    def __init__(self, target: Node):
        self.target, self.sizes, self.sockets, self.enabled = target, [], [], True
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            server = socket.socket()
            if not self.enabled or server.connect_ex(
                ("127.0.0.1", int(self.target.address.rsplit(":", 1)[1]))
            ):
                client.close()
                server.close()
                continue
            self.sockets += [client, server]
            for pair in ((client, server), (server, client)):
                threading.Thread(target=self.copy_stream, args=pair, daemon=True).start()

    def copy_stream(self, source: socket.socket, destination: socket.socket) -> None:
        try:
            while data := source.recv(65536):
                self.sizes.append(len(data))
                destination.sendall(data)
        except OSError:
            pass
        shut_down(destination)

    def disable(self) -> None:
        self.enabled = False
        while self.sockets:
            shut_down(self.sockets.pop())

    def take_byte_count(self) -> int:
        sizes, self.sizes = self.sizes, []
        return sum(sizes)


class ShapedProxy(Proxy):
    """Proxy that limits each direction to rate_kbit_s and delays it by half of round_trip_s."""

    def __init__(self, target: Node, rate_kbit_s: int, round_trip_s: float):
        self.rate_bytes_s, self.one_way_delay_s = rate_kbit_s * 125, round_trip_s / 2
        super().__init__(target)

    def copy_stream(self, source: socket.socket, destination: socket.socket) -> None:
        segments = queue.Queue()
        threading.Thread(
            target=self.deliver_segments, args=(segments, destination), daemon=True
        ).start()
        try:
            while data := source.recv(1400):
                time.sleep(len(data) / self.rate_bytes_s)
                segments.put((time.monotonic() + self.one_way_delay_s, data))
        except OSError:
            pass
        segments.put(None)

    def deliver_segments(self, segments: queue.Queue, destination: socket.socket) -> None:
        try:
            while segment := segments.get():
                delivery_time, data = segment
                time.sleep(max(0, delivery_time - time.monotonic()))
                destination.sendall(data)
                self.sizes.append(len(data))
        except OSError:
            pass
        shut_down(destination)


def shut_down(connection: socket.socket) -> None:
    try:
        connection.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass
