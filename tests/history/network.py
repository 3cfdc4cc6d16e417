"""Runs each node in its own network namespace, injects faults and records every API call.

The process's own namespace is a router between two bridges. Only nodes on the "lan" bridge use mDNS.
"""

import argparse
import ctypes
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import urllib.parse
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

CLONE_NEWNET = 0x40000000
SUBNETS = {"wan": "198.18.0", "lan": "192.168.7"}
PEER_PORT = 7655
CLOCK_OFFSETS_S = [0, 600, 86_400, 10 * 365 * 86_400]
LIBC = ctypes.CDLL(None, use_errno=True)
ROUTER_NAMESPACE = os.open("/proc/self/ns/net", os.O_RDONLY)
host_numbers = itertools.count(10)


class CallError(Exception):
    """status is 0 if no complete response arrived."""

    def __init__(self, status: int, description: str) -> None:
        super().__init__(description)
        self.status = status


class History:
    def __init__(self, path: Path) -> None:
        self.file = path.open("w", buffering=1)
        self.lock = threading.Lock()
        self.counts: Counter[str] = Counter()
        self.violations: dict[str, int] = {}

    def record_event(self, kind: str, **fields: object) -> None:
        line = json.dumps({"time": time.time(), "kind": kind, **fields}, ensure_ascii=False)
        with self.lock:
            self.counts[kind] += 1
            self.file.write(line + "\n")

    def record_violation(self, description: str) -> None:
        if description not in self.violations:
            self.record_event("violation", description=description)
            self.violations[description] = line_number = self.counts.total()
            print(f"Violation near line {line_number}: {description[:600]}", flush=True)


def enter_namespace(descriptor: int) -> None:
    """Moves the calling thread, and so the sockets and processes that it creates."""
    if LIBC.setns(descriptor, CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), f"setns failed for descriptor {descriptor}")


def run_ip(*commands: str, namespace: int = ROUTER_NAMESPACE) -> None:
    enter_namespace(namespace)
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def create_router() -> None:
    for bridge, subnet in SUBNETS.items():
        run_ip(
            f"link add {bridge} type bridge mcast_snooping 0",
            f"address add {subnet}.1/24 dev {bridge}",
            f"link set {bridge} up",
        )
    set_uplink(True)


def set_uplink(is_connected: bool) -> None:
    enter_namespace(ROUTER_NAMESPACE)
    Path("/proc/sys/net/ipv4/ip_forward").write_text(str(int(is_connected)))


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = 180) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_s} s: {description}")
        time.sleep(0.2)


class Node:
    def __init__(
        self, name: str, bridge: str, options: argparse.Namespace, history: History
    ) -> None:
        self.name, self.bridge, self.options, self.history = name, bridge, options, history
        self.random, root = random.Random(f"{options.seed} {name}"), options.output_directory
        self.directory, self.backup_directory = root / name, root / f"{name}.backup"
        self.log_path = root / f"{name}.log"
        host = f"{SUBNETS[bridge]}.{next(host_numbers)}"
        self.address = f"{host}:{PEER_PORT}"
        self.flags = [] if bridge == "lan" else ["--no-discovery"]
        run_ip(
            f"netns add {name}",
            f"link add {name} type veth peer name eth0 netns {name}",
            f"link set {name} master {bridge} up",
        )
        self.namespace = os.open(f"/run/netns/{name}", os.O_RDONLY)
        run_ip(
            "link set lo up",
            f"address add {host}/24 dev eth0",
            "link set eth0 up",
            f"route add default via {SUBNETS[bridge]}.1",
            namespace=self.namespace,
        )
        # The limit makes faults interrupt transfers.
        shaping = "qdisc add dev eth0 root tbf rate 4mbit burst 32k latency 200ms"
        subprocess.run(["tc", "-netns", name, *shaping.split()], check=True)

    def start(self, *flags: str) -> None:
        api_path = self.directory / "api.json"
        api_path.unlink(missing_ok=True)
        command = [
            self.options.binary,
            "run",
            "--data-dir",
            self.directory,
            "--listen",
            self.address,
        ]
        environment = dict(os.environ)
        if self.options.faketime_library:
            offset_s = self.random.choice([-1, 1]) * self.random.choice(CLOCK_OFFSETS_S)
            self.history.record_event("clock", node=self.name, offset_s=offset_s)
            environment |= {
                "LD_PRELOAD": self.options.faketime_library,
                "FAKETIME": f"{offset_s:+d}",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "NO_FAKE_STAT": "1",
            }
        enter_namespace(self.namespace)
        with self.log_path.open("a") as log_file:
            self.process = subprocess.Popen(
                [*command, "--no-compression", *self.flags, *flags],
                stdout=log_file,
                stderr=log_file,
                env=environment,
            )
        wait_until(api_path.exists, f"{self.name} writes api.json")
        self.api = json.loads(api_path.read_text())
        self.user_id: str = self.call("GET", "/status")["user_id"]

    def kill(self) -> None:
        if self.process.poll() is not None:
            self.history.record_violation(f"{self.name} exited: {self.process.returncode}")
        self.process.kill()
        self.process.wait()

    def set_paused(self, is_paused: bool) -> None:
        self.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def set_connected(self, is_connected: bool) -> None:
        """A disconnected node's packets are dropped, and its sockets stay open."""
        run_ip(f"link set {self.name} " + (f"master {self.bridge}" if is_connected else "nomaster"))

    def save_backup(self) -> None:
        shutil.rmtree(self.backup_directory, ignore_errors=True)
        shutil.copytree(self.directory, self.backup_directory)

    def restore_backup(self) -> None:
        shutil.rmtree(self.directory)
        shutil.copytree(self.backup_directory, self.directory)

    def has_bytes_on_disk(self, pattern: bytes) -> bool:
        paths = [self.log_path, *self.directory.rglob("*")]
        return any(pattern in path.read_bytes() for path in paths if path.is_file())

    def call(self, method: str, path: str, body: object = None, timeout_s: float = 30) -> Any:
        """Returns the decoded JSON response, or the bytes of any other. Raises CallError."""
        is_raw = isinstance(body, bytes)
        headers = {
            "Authorization": f"Bearer {self.api['token']}",
            "Content-Type": "application/octet-stream" if is_raw else "application/json",
        }
        enter_namespace(self.namespace)
        address = urllib.parse.urlsplit(self.api["url"]).netloc
        connection = http.client.HTTPConnection(address, timeout=timeout_s)
        start_time = time.time()
        try:
            payload = body if is_raw or body is None else json.dumps(body)
            connection.request(method, f"/v1{path}", payload, headers)
            response = connection.getresponse()
            status, result = response.status, response.read()
            if "json" in response.getheader("Content-Type", ""):
                result = json.loads(result)
        except (OSError, http.client.HTTPException) as error:
            status, result = 0, repr(error)
        finally:
            connection.close()
        self.history.record_event(
            "call",
            node=self.name,
            start_time=start_time,
            request=f"{method} {path}",
            body=len(body) if is_raw else body,
            status=status,
            response=len(result) if isinstance(result, bytes) else result,
        )
        if not 200 <= status < 300:
            raise CallError(status, f"{self.name}: {method} {path} returned {status}: {result}")
        return result

    def list_all(self, path: str, field_name: str, **query: str) -> list[dict]:
        rows: list[dict] = []
        while True:
            page = self.call("GET", f"{path}?{urllib.parse.urlencode({**query, 'limit': 1000})}")
            rows += page[field_name]
            if page["next"] is None:
                return rows
            query["after"] = page["next"]

    def get_group_state(self, group_id: str) -> str | None:
        groups = self.list_all("/groups", "groups")
        return next((group["state"] for group in groups if group["group_id"] == group_id), None)
