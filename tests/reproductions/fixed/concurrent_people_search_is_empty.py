"""Steps: a relay holds the profiles of alice and bobby. A device with a round trip of 400 ms to it gets
GET /v1/people?q=alice and, 100 ms later, GET /v1/people?q=bobby, as from two tabs or two clients. --control sends the
second request after the first response.

Expected: API5, a search for people waits up to 8 s for the relay. Each search returns its user.

Got: 3 of 3 runs fail, and the control passes. The first search returns status 200 and no people after 0.5 s, although
the relay answered it.

Cause (by reading): `Directory::answer` in crates/shardfeed-node/src/app/social/directory.rs holds one query.
`start_directory_query` overwrites it, and `has_directory_answer` does not compare the query.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from driver import Node, ShapedProxy, report_failures, wait_until

IS_CONTROL = "--control" in sys.argv
NAMES = ("alice", "bobby")

relay = Node("relay", flags=["--relay"])
for name in NAMES:
    Node(name, relay).call("POST", "/v1/entries", {"purpose": "profile", "content": {"name": name}})
device = Node("device", ShapedProxy(relay, 1000, 0.4))


def search_people(name: str) -> list[str]:
    return [person["name"] for person in device.call("GET", f"/v1/people?q={name}")["people"]]


wait_until(
    lambda: all(search_people(name) == [name] for name in NAMES),
    "sequential searches find both users",
)
executor, futures = ThreadPoolExecutor(1 if IS_CONTROL else 2), {}
for name in NAMES:
    futures[name] = executor.submit(search_people, name)
    time.sleep(0.1)
results = {name: future.result() for name, future in futures.items()}
print(results)
report_failures(
    "searches without their user", sum(names != [name] for name, names in results.items())
)
