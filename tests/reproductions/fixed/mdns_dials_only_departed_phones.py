"""Steps: in a private network namespace, 24 phones find each other by mDNS. Two of them that have no direct link exchange
a post through the others. The other 22 then leave without a goodbye, as a phone does that goes out of range. The author
writes a second post.

Expected (DEL4, B4): the two remaining phones link, and the post arrives within 60 s.
Got: it arrives after about 110 s, when the mDNS records of the departed phones expire. With --control the others stop
with SIGTERM, which sends a goodbye, and the post arrives within seconds.

Cause (by reading): Discovery::report_peers in crates/shardfeed-node/src/runtime/discovery.rs dials the first
MAX_DIALLED_COUNT known services in a fixed random order. It never learns that those dials fail, so it tries no other.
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

PHONE_COUNT = 24
LAN_HOST = "10.77.0.1"


class LanNode(Node):
    """A node that listens on LAN_HOST and uses mDNS."""

    def start(self, *peers, flags=()) -> None:
        self.address = f"{LAN_HOST}:{self.address.split(':')[1]}"
        options = [
            "--data-dir",
            str(self.directory),
            "--listen",
            self.address,
            "--api",
            "127.0.0.1:0",
        ]
        self.process = subprocess.Popen(
            [self.binary, "run", *options], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        processes.append(self.process)
        api_path = self.directory / "api.json"
        wait_until(api_path.exists, f"{self.name} writes api.json")
        self.api = json.loads(api_path.read_text())
        self.user_id = self.get_status()["user_id"]


for arguments in (
    "link set lo up",
    "link add lan0 type veth peer name lan1",
    f"address add {LAN_HOST}/24 dev lan0",
    "link set lan0 up",
    "link set lan1 up",
):
    subprocess.run(["ip", *arguments.split()], check=True)
phones = [LanNode(f"phone{index}") for index in range(PHONE_COUNT)]
time.sleep(10)
dialled = {phone: {peer["address"] for peer in phone.get_status()["peers"]} for phone in phones}
pairs = [
    (first, second)
    for index, first in enumerate(phones)
    for second in phones[:index]
    if first.address not in dialled[second] and second.address not in dialled[first]
]
author, reader = pairs[-1] if pairs else phones[-2:]
reader.follow(author)
author.publish("first")
require(poll_until(lambda: "first" in reader.get_texts()), "the first post did not arrive")
for phone in set(phones) - {author, reader}:
    phone.stop() if "--control" in sys.argv else phone.kill()
author.publish("second")
start = time.monotonic()
poll_until(lambda: "second" in reader.get_texts(), 140)
delay_s = round(time.monotonic() - start)
report_figure("seconds until the second post arrived, at most 140", delay_s, delay_s <= 60)
