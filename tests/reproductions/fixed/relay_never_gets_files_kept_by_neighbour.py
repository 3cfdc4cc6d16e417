"""Steps: an author's relay is down for a while, so the author uses the neighbouring relay, which confirms a photo. The author's relay
returns, and all three stay connected for 70 s. The author and the neighbour then go offline, and a follower downloads the photo from
the author's relay. With --control the photo is published after the relay has returned.

Expected (FIL2, DEL5; protocol/files: "The author's relay, also after a move to another" keeps public files): the download succeeds.
Got: the author is linked only to its own relay again, but never offers it the photo. The only other copy is on a relay that the user
did not choose. Random runs with relay restarts showed this in 5 of 32 runs.
Cause: by reading, Replication::handle_link_up in crates/shardfeed-node/src/engine/files/replication.rs reviews the user's files only for
a relay whose key is not in known_relays yet. The return to the own relay is no such event, so list_missing_keepers is not run again.
"""

import os
import sys
import time

from driver import Node, disable_compression, poll_until, report_failures, wait_until

disable_compression()

relay = Node("relay", flags=["--relay"])
neighbour = Node("neighbour", relay, flags=["--relay"])
relay.add_peer(neighbour)
author = Node("author", relay)
wait_until(author.is_synced, "the author syncs")
time.sleep(5)
photo = b"data" + os.urandom(200_000)
relay.stop()
if "--control" in sys.argv:
    relay.start()
_, blob_id = author.publish_file(photo)
wait_until(lambda: author.count_stored_elsewhere() == 1, "a relay confirms the photo")
if "--control" not in sys.argv:
    relay.start()
poll_until(lambda: relay.has_bytes_on_disk(photo[:1000]), 70)
print(
    "peers:",
    [
        (peer["address"] == relay.address, peer["connected"])
        for peer in author.get_status()["peers"]
    ],
)
author.stop()
neighbour.stop()
follower = Node("follower", relay)
follower.follow(author)
wait_until(lambda: "photo" in follower.get_texts(), "the follower gets the post")
report_failures(
    "photos that the author's relay lacks, of 1",
    int(follower.download_file(blob_id, author) != photo),
)
