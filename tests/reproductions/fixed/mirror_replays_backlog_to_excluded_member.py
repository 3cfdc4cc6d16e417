"""A mirror that knows of an exclusion sends its retained backlog to the excluded member.

Steps: a group has a mirror. One member, behind a second relay and a link with a round trip of 0.6 s, is suspended and loses its
link. The admin writes 200 messages in one batch, and all others get them. A third member's phone falls asleep. The admin excludes
the absent member, and the mirror lists it no more. That member then wakes. Once 105 kB have crossed it, the link
between the relays fails, so that the notice of the exclusion does not overtake the batch. With `--control` the third member stays awake.
Expected (GRP2; P3: "A removed party gets nothing more from a node that has heard of the removal"): it gets no message.
Result: it reads all 200, which the mirror sends after it has heard of the removal. They were written before the exclusion.
Cause: the sleeping member's port keeps the old epoch's channel alive on the mirror, which now only forwards it. Since e8fef87 that channel retains
delivered updates for 20 s, and `infer_versions` (router/channel/head.rs) sends them to any port under repair. Leaving the
channel at the change of key does not end the retention (router/channel/backlog.rs).
"""

import os
import signal
import sys
import time

from driver import (
    Node,
    Proxy,
    ShapedProxy,
    clean_up,
    create_group,
    make_text,
    poll_until,
    report_failures,
    set_mirror,
    wait_until,
)

mirror = Node("mirror", flags=["--relay"])
admin, member, sleeper = (Node(name, mirror) for name in ("admin", "member", "sleeper"))
backhaul = Proxy(mirror)
uplink = ShapedProxy(Node("relay", backhaul, flags=["--relay"]), 20_000, 0.6)
excluded = Node("excluded", uplink)
group_id = create_group(admin, member, excluded, sleeper)
set_mirror(admin, group_id, mirror)
admin.publish("hello", group_id=group_id)
wait_until(lambda: "hello" in excluded.get_texts(group_id=group_id), "the message arrives")
time.sleep(3)
excluded.process.send_signal(signal.SIGSTOP)
uplink.disable()
time.sleep(1)

backhaul.take_byte_count()
texts = {make_text(500) for _ in range(200)}
entries = [{"group_id": group_id, "content": {"text": text}} for text in texts]
admin.call("POST", "/v1/entries/batch", {"entries": entries})
for node in (member, sleeper):
    wait_until(lambda node=node: texts <= node.get_texts(group_id=group_id), "the batch arrives")
time.sleep(1.5)
if "--control" not in sys.argv:
    sleeper.process.send_signal(signal.SIGSTOP)
admin.call("DELETE", f"/v1/groups/{group_id}/members/{excluded.user_id}")
for node in (member, mirror):
    wait_until(
        lambda node=node: excluded.user_id not in node.list_member_ids(group_id),
        f"{node.name} has the exclusion",
    )
time.sleep(1)

if backhaul.take_byte_count() > 100_000:
    # The second relay is the mirror's parent, which depends on their random keys, and already has the batch.
    clean_up()
    os.execv(sys.executable, [sys.executable, *sys.argv])
uplink.enabled = True
excluded.process.send_signal(signal.SIGCONT)
excluded.add_peer(uplink)
if poll_until(lambda: sum(backhaul.sizes) > 105_000, 10):
    backhaul.disable()
time.sleep(10)
print("bytes between the mirror and the relay since the exclusion:", backhaul.take_byte_count())
report_failures(
    "messages of the excluded member", len(texts & excluded.get_texts(group_id=group_id))
)
