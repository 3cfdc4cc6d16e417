"""Steps: two members of a group without a mirror each send a photo, which the other confirms. Then nothing changes, and a proxy counts
the bytes on their link for 90 s. With --control they send texts.

Expected (B7, "exchanges must stay proportional to what changed"; benchmarks.md, "Idle device"): at most 40 kB/h.
Got: about 130 kB/h, for as long as the photos exist. d3eb3b1 takes 25 kB/h. In a group of four behind a relay it is 140 to 200 kB/h.
Cause: Comparisons::schedule_poll in crates/shardfeed-node/src/engine/files/comparisons.rs (71294e8) repeats MemberInventory every 30 s
without a backoff, although the keeper has neither restarted nor reconnected.
"""

import os
import sys
import time

from driver import Node, Proxy, create_group, report_figure, wait_until

DURATION_S = 90
RATE_MAX_KB_H = 40

admin = Node("admin")
proxy = Proxy(admin)
member = Node("member", proxy)
group_id = create_group(admin, member)
for node in (admin, member):
    if "--control" in sys.argv:
        node.publish("text", group_id=group_id)
    else:
        node.publish_file(b"data" + os.urandom(20_000), group_id)
    wait_until(
        lambda node=node: node.count_stored_elsewhere(group_id=group_id) == 1,
        f"the message of {node.name} is confirmed",
    )
time.sleep(15)
proxy.take_byte_count()
time.sleep(DURATION_S)
rate_kb_h = round(proxy.take_byte_count() * 3.6 / DURATION_S)
report_figure("idle traffic in kB/h", rate_kb_h, rate_kb_h <= RATE_MAX_KB_H)
