#!/usr/bin/env python3
"""Checks records, communities, LAN links and files on real processes, under faults.

docs/checks.md lists the checks. The run has its own network, mount and process namespaces.
"""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path

from client import PRIVATE_MARKER
from cooperative import Cooperative, is_acknowledged
from network import create_router
from races import check_races
from registers import Knowledge
from rounds import run_round

NAMESPACE_VARIABLE = "SHARDFEED_HISTORY_NETWORK"


def check_secrecy(cooperative: Cooperative) -> None:
    """Kills all nodes and searches their disks."""
    group = cooperative.village_group
    entry_id = cooperative.clients["admin"].send_message(group, "after the withdrawal")
    cooperative.wait_for_delivery("last message", cooperative.list_final_problems)
    for name in ("copier", *["withdrawn"] * cooperative.is_withdrawn):
        if is_acknowledged(lambda n=name: cooperative.nodes[n].call("GET", f"/entries/{entry_id}")):
            cooperative.history.record_violation(f"{name} shows a message from after its exclusion")
    if is_acknowledged(
        lambda: cooperative.nodes["bob"].call("GET", f"/groups/{group.group_id}/reports")
    ):
        cooperative.history.record_violation("a member who is no admin lists reports")
    for node in cooperative.nodes.values():
        if forks := node.list_all("/forks", "forks"):
            cooperative.history.record_violation(f"{node.name} lists the forks {forks}")
        node.kill()
    for name in ("outsider", "office", "relay1", "relay2", "bob"):
        if cooperative.nodes[name].has_bytes_on_disk(PRIVATE_MARKER.encode()) != (name == "bob"):
            cooperative.history.record_violation(f"the search for private text fails on {name}")


def run_checks(cooperative: Cooperative) -> None:
    create_router()
    cooperative.create_community()
    cooperative.create_groups()
    cooperative.add_node("outsider", "lan")
    cooperative.add_node("copier", "wan")
    clients = list(cooperative.clients.values())
    cooperative.wait_for_delivery(
        "setup", lambda: cooperative.list_differences(clients, Knowledge())
    )
    for index in range(cooperative.options.rounds):
        run_round(cooperative, index)
    check_races(cooperative)
    check_secrecy(cooperative)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory, which is kept")
    parser.add_argument("--binary", type=Path, default=Path("target/release/shardfeed"))
    parser.add_argument("--faketime-library", help="gives each start a wrong wall clock")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--round-duration-s", type=float, default=30)
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "private"
        flags = ["--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *flags, sys.executable, *sys.argv])
    # `ip netns` keeps its names in /run.
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
    options.output_directory.mkdir(parents=True)
    cooperative = Cooperative(options)
    try:
        run_checks(cooperative)
    finally:
        summary = {"seed": options.seed, "violation_count": len(cooperative.history.violations)}
        print(
            json.dumps(
                summary | {"delivery_s": cooperative.delivery_times_s, **cooperative.history.counts}
            )
        )
    return 1 if cooperative.history.violations else 0


if __name__ == "__main__":
    sys.exit(main())
