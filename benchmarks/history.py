"""Measures nodes with a long history, on copies of the stores that `shardfeed-lab run --data-dir` kept.

Usage: python3 benchmarks/history.py {screens,new-phone,maintenance} DATA_DIRECTORY

The stores hold the addresses of the lab's peers, so run it in a network namespace of its own.
"""

import argparse
import functools
import shutil
import statistics
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "tests" / "reproductions"))

from driver import SCRATCH, Node, ShapedProxy, wait_until

SAMPLE_COUNT = 15
FIRST_PAGE_COUNT = 20
TIMELINE_PATH = "/v1/timeline?order=newest&include_excerpts=true"


def start_copy(store_directory: Path, *peers, flags=()) -> Node:
    shutil.copytree(store_directory, SCRATCH / store_directory.name)
    return Node(store_directory.name, *peers, flags=flags)


def start_relay(data_directory: Path) -> Node:
    directories = data_directory.glob("store-*")
    return start_copy(
        max(directories, key=lambda path: int(path.name.split("-")[1])), flags=["--relay"]
    )


def read_processor_time(node: Node) -> float:
    """Returns the seconds for which the node's live threads have run."""
    paths = Path(f"/proc/{node.process.pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def wait_until_idle(node: Node) -> None:
    def is_idle() -> bool:
        initial_s = read_processor_time(node)
        time.sleep(1)
        return 0 <= read_processor_time(node) - initial_s < 0.01

    wait_until(is_idle, f"{node.name} is idle", 400)


def time_call(node: Node, method: str, path: str, body=None) -> float:
    start = time.perf_counter()
    node.call(method, path, body, timeout_s=600)
    return (time.perf_counter() - start) * 1000


def measure_screens(data_directory: Path) -> None:
    """Prints the time of each call of the main screens, while every chat is unread."""
    phone = start_copy(data_directory / "store-0")
    posts = phone.call("GET", f"{TIMELINE_PATH}&limit=30", timeout_s=600)["entries"]
    wait_until_idle(phone)
    initial_s = read_processor_time(phone)
    chats = phone.list_all("chats")
    print(f"first list of chats: {(read_processor_time(phone) - initial_s) * 1000:.0f} CPU ms")
    chat = max(chats, key=lambda chat: chat["member_count"])
    group_id, entry_id, author = chat["group_id"], posts[0]["entry_id"], posts[0]["author"]
    print(
        f"{phone.get_status()['entry_count']} entries, {len(chats)} chats,"
        f" the largest with {chat['member_count']} members"
    )
    chat_path = f"{TIMELINE_PATH}&limit=30&group_id={group_id}"
    last_id = chat["last_message"]["entry_id"]
    members = phone.call("GET", f"/v1/groups/{group_id}/members?limit=300")["members"]
    labels = {"group_id": group_id, "user_ids": [member["user_id"] for member in members]}
    calls = [
        ("status", "GET", "/v1/status", None),
        ("chats", "GET", "/v1/chats?limit=1000", None),
        ("notifications", "GET", "/v1/notifications?limit=20", None),
        ("timeline", "GET", f"{TIMELINE_PATH}&limit=30", None),
        ("profile's posts", "GET", f"{TIMELINE_PATH}&limit=30&author={author}", None),
        ("thread", "GET", f"/v1/threads/{entry_id}", None),
        ("follows", "GET", "/v1/follows?limit=1000", None),
        ("people", "GET", "/v1/people?q=li", None),
        ("search", "GET", "/v1/search?q=abc&limit=30", None),
        ("chat", "GET", f"/v1/chats/{group_id}", None),
        ("chat's page", "GET", chat_path, None),
        ("chat's unread page", "GET", f"{chat_path}&from={chat['first_unread_entry_id']}", None),
        ("chat's events", "GET", f"/v1/groups/{group_id}/events?limit=300", None),
        ("chat's members", "GET", f"/v1/groups/{group_id}/members?limit=1000", None),
        ("chat's labels", "POST", "/v1/labels", labels),
        ("post", "POST", "/v1/entries", {"purpose": "posts", "content": {"text": "post"}}),
        ("like", "POST", "/v1/entries", {"purpose": "likes", "content": {"target": entry_id}}),
        ("message", "POST", "/v1/entries", {"group_id": group_id, "content": {"text": "text"}}),
        ("read mark", "DELETE", f"/v1/unread/{group_id}?through={last_id}", None),
    ]
    print("| Call | First, CPU ms | Median, CPU ms | Median, ms |\n|---|--:|--:|--:|")
    for name, *request in calls:
        times_ms, processor_ms = [], []
        for _ in range(SAMPLE_COUNT):
            initial_s = read_processor_time(phone)
            times_ms.append(time_call(phone, *request))
            processor_ms.append((read_processor_time(phone) - initial_s) * 1000)
        figures = processor_ms[0], statistics.median(processor_ms), statistics.median(times_ms)
        print(f"| {name} | {' | '.join(f'{figure:.1f}' for figure in figures)} |", flush=True)


def list_first_page(node: Node) -> set[str]:
    entries = node.call("GET", f"{TIMELINE_PATH}&limit={FIRST_PAGE_COUNT}", timeout_s=600)
    return {entry["entry_id"] for entry in entries["entries"]}


def list_previews(node: Node) -> set[str]:
    messages = (chat["last_message"] for chat in node.list_all("chats"))
    return {message["entry_id"] for message in messages if message}


def measure_new_phone(data_directory: Path, timeout_s: float = 180) -> None:
    """Links a phone on 1 Mbit/s, and prints when it shows the same posts and previews as the first."""
    relay = start_relay(data_directory)
    primary = start_copy(data_directory / "store-0", relay)
    stages = {list_first_page: list_first_page(primary), list_previews: list_previews(primary)}
    wait_until_idle(primary)
    wait_until_idle(relay)
    code = primary.call("POST", "/v1/devices/link-codes", {})["code"]
    proxy, start = ShapedProxy(relay, 1000, 0.1), time.monotonic()
    phone = Node("new-phone", proxy, first_flags=("--link", code))
    while stages and time.monotonic() - start < timeout_s:
        time.sleep(0.25)
        for list_ids, expected_ids in list(stages.items()):
            if expected_ids <= list_ids(phone):
                del stages[list_ids]
                print(
                    f"{list_ids.__name__}: all {len(expected_ids)} after"
                    f" {time.monotonic() - start:.1f} s and {sum(proxy.sizes) // 1000} kB",
                    flush=True,
                )
    for list_ids, expected_ids in stages.items():
        shown_count = len(expected_ids & list_ids(phone))
        print(f"{list_ids.__name__}: {shown_count} of {len(expected_ids)} after {timeout_s} s")


def measure_pause(relay: Node, name: str, run_operation) -> None:
    """Prints the slowest of the status calls that the relay answers during run_operation."""
    times_ms, thread, start = [], threading.Thread(target=run_operation), time.monotonic()
    thread.start()
    while thread.is_alive() or not times_ms:
        times_ms.append(time_call(relay, "GET", "/v1/status"))
        time.sleep(0.005)
    duration_s, median_ms = time.monotonic() - start, statistics.median(times_ms)
    print(f"| {name} | {duration_s:.1f} | {median_ms:.1f} | {max(times_ms):.1f} |", flush=True)


def measure_maintenance(data_directory: Path) -> None:
    """Prints how long each kind of maintenance delays a relay's calls."""
    relay = start_relay(data_directory)
    wait_until_idle(relay)
    used_bytes = relay.call("GET", "/v1/storage")["used_bytes"]
    print(f"{relay.get_status()['entry_count']} entries, {used_bytes // 10**6} MB")

    def copy_keys() -> None:
        relay.call("PUT", f"/v1/blocks/{'ab' * 32}")
        time.sleep(15)

    def lower_budget() -> None:
        budget_bytes = used_bytes - used_bytes // 200
        relay.call("PUT", "/v1/storage", {"store_bytes_max": budget_bytes}, timeout_s=600)
        time.sleep(20)

    print("| Work | Duration, s | Median call, ms | Slowest call, ms |\n|---|--:|--:|--:|")
    measure_pause(relay, "none", lambda: time.sleep(10))
    for path in ["/v1/mirrors/hosted?limit=1", "/v1/storage", "/v1/peers"]:
        measure_pause(relay, path, functools.partial(relay.call, "GET", path))
    measure_pause(relay, "key copy", copy_keys)
    measure_pause(relay, "eviction", lower_budget)
    measure_pause(relay, "check", lambda: relay.call("POST", "/v1/storage/check", timeout_s=600))


if __name__ == "__main__":
    cases = {
        "screens": measure_screens,
        "new-phone": measure_new_phone,
        "maintenance": measure_maintenance,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("data_directory", type=Path)
    arguments = parser.parse_args()
    cases[arguments.case](arguments.data_directory)
