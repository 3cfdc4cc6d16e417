"""Steps: two phones run in private network namespaces, each with a port on a bridge, and one follows the other. The LAN is
partitioned when they start: their ports are isolated from each other, as when the link between two access points is down.
Both keep their carrier and address. The author writes a post. After PARTITION_S the ports are joined.

Expected (DEL4, B4): the phones find each other, and the post arrives within 60 s.
Got: the post has not arrived after 65 s; with TIMEOUT_S=200 it arrives after 122 s. With --control the partition lasts 5 s.

Cause (by reading, and from the timing): Discovery::start in crates/shardfeed-node/src/runtime/discovery.rs browses and registers once. The
mdns-sd crate announces only at the start and when an interface changes, and doubles the interval between its queries, here
at 127 s and 255 s. The node never queries again by itself, even while it has no peer.
"""

import json
import os
import subprocess
import sys
import time

if "--in-namespace" not in sys.argv:
    os.execvp(
        "unshare",
        ["unshare", "--map-root-user", "--net", sys.executable, "-B", *sys.argv, "--in-namespace"],
    )

from driver import Node, poll_until, processes, report_figure, require, wait_until

PARTITION_S = 5 if "--control" in sys.argv else 130
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", "65"))


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True)


class LanNode(Node):
    """A node with mDNS in its own network namespace. It is controlled by subcommands."""

    def start(self, *peers, flags=()) -> None:
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        processes.append(holder)
        own_namespace = os.readlink("/proc/self/ns/net")
        wait_until(
            lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own_namespace,
            "the namespace exists",
        )
        self.prefix = f"nsenter --target {holder.pid} --net"
        run_command(f"ip link add {self.name} type veth peer name lan0 netns {holder.pid}")
        run_command(f"ip link set {self.name} up")
        for arguments in (
            "link set lo up",
            f"address add 10.77.0.{len(processes)}/24 dev lan0",
            "link set lan0 up",
        ):
            run_command(f"{self.prefix} ip {arguments}")
        time.sleep(3)
        self.process = subprocess.Popen(
            self.build_command("run"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        processes.append(self.process)
        wait_until((self.directory / "api.json").exists, f"{self.name} writes api.json")

    def build_command(self, *arguments: str) -> list[str]:
        return [
            *self.prefix.split(),
            self.binary,
            "--data-dir",
            str(self.directory),
            "--json",
            *arguments,
        ]

    def run_subcommand(self, *arguments: str) -> str:
        result = subprocess.run(
            self.build_command(*arguments), capture_output=True, text=True, check=False
        )
        require(result.returncode == 0, f"{arguments[0]} failed: {result.stderr}")
        return result.stdout


def has_post() -> bool:
    time.sleep(1)
    return "written during the partition" in reader.run_subcommand("entries")


run_command("ip link add lan type bridge mcast_snooping 0")
run_command("ip link set lan up")
author, reader = LanNode("author"), LanNode("reader")
reader.run_subcommand("follow", json.loads(author.run_subcommand("status"))["user_id"])
author.run_subcommand("post", "written during the partition")
time.sleep(PARTITION_S)
for node in (author, reader):
    run_command(f"ip link set {node.name} master lan")
start = time.monotonic()
poll_until(has_post, TIMEOUT_S)
delay_s = round(time.monotonic() - start)
report_figure(f"seconds until the post arrived, at most {TIMEOUT_S}", delay_s, delay_s <= 60)
