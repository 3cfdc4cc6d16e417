"""Steps: a relay with `mirror_quota_mib = 1` mirrors a group, and a member writes 2 MB of messages. The mirror refuses the rest.
The operator scrapes /metrics. With --control the member writes posts, and `author_bytes_max` is 1 MiB instead.

Expected (OPS14; docs/relay.md: `peers_refused_for_space` counts "peers whose data this node refuses because of a size limit
or quota (alert on this)"): the gauge is 1.
Got: it is 0, while `doctor` reports `mirror_quota_reached` and /v1/peers has `refused_from_peer.mirror_full`.
Cause: register_gauges in crates/shardfeed-api/src/metrics.rs adds store_full and author_quota, but not mirror_full.
"""

import sys

from driver import Node, create_group, make_text, report_figure, set_mirror, wait_until

relay = Node("relay", flags=["--relay", "--mirror-quota-mib", "1"])
member = Node("member", relay)
group_id = create_group(member)
set_mirror(member, group_id, relay)
target = {"group_id": group_id}
if "--control" in sys.argv:
    relay.call("PUT", "/v1/storage", {"author_bytes_max": 1 << 20})
    target = {"purpose": "posts"}
member.publish_large_texts(20, **target)
member.publish(make_text(), **target)


def list_refusals() -> list[dict]:
    return [peer["refused_from_peer"] for peer in relay.list_all("peers")]


wait_until(
    lambda: any(any(counts.values()) for counts in list_refusals()), "the relay refuses data"
)
print(list_refusals(), relay.list_doctor_problems())
lines = relay.send_bytes("GET", "/metrics")[1].decode().splitlines()
value = dict(line.rsplit(" ", 1) for line in lines)["shardfeed_peers_refused_for_space"]
report_figure("peers_refused_for_space", value, value == "1")
