"""An honest node builds a batch above the batch limit, so its peers disconnect it and its bundles are refused.

Steps: an author publishes 998 small entries, one of 54 kB and one of 130 kB in one call of /v1/entries/batch, and
deletes the 998 small ones. Then a new follower and a second relay connect to the author's relay. The relay also exports
a bundle, which a third relay imports. With --control, the author deletes only 50 entries.
Expected: all three get both large posts, and no link is rejected (B4, SEC1, DEL7).
Got: none gets them. Both peers log "invalid batch: batch length is N, above the limit of 245760" and disconnect the
honest relay about 40 times in 65 s. The import of the intact bundle fails with "the bundle is damaged".
Cause: crates/shardfeed-store/src/replica/export_runs.rs, write_run appends the run (up to 192 KiB of payloads, plus
digests) after up to 64 KiB of deletion proofs, and export.rs, export_batch does not check MAX_BATCH_BYTES for the first
step of a batch (by reading).
"""

import sys

from driver import SCRATCH, Node, make_text, poll_until, report_failures, require, wait_until

SMALL_ENTRY_COUNT = 998

relay = Node("relay", flags=("--relay",))
author = Node("author", relay)
texts = [make_text(54_000), make_text(129_900)]
contents = [{}] * SMALL_ENTRY_COUNT + [{"text": text} for text in texts]
batch = {"entries": [{"purpose": "posts", "content": content} for content in contents]}
entries = author.call("POST", "/v1/entries/batch", batch)["entries"]
deleted_count = 50 if "--control" in sys.argv else SMALL_ENTRY_COUNT
for entry in entries[:deleted_count]:
    author.call("DELETE", f"/v1/entries/{entry['entry_id']}")
wait_until(
    lambda: len(relay.list_all("entries")) == len(entries) - deleted_count,
    "the relay applies the deletions",
)

follower, second_relay = Node("follower", relay), Node("second_relay", relay, flags=("--relay",))
follower.follow(author)
offline_relay, bundle_path = (
    Node("offline_relay", flags=("--relay",)),
    str(SCRATCH / "relay.bundle"),
)
require(relay.run_command("bundle", "export", bundle_path).returncode == 0, "bundle export failed")
print(
    "bundle import:",
    offline_relay.run_command("bundle", "import", bundle_path).stderr.strip() or "succeeded",
)
poll_until(lambda: all(set(texts) <= node.get_texts() for node in (follower, second_relay)), 65)

failure_count = 0
for node in (follower, second_relay, offline_relay):
    missing_count = len(set(texts) - node.get_texts())
    rejection_count = node.log_path.read_text().count("disconnecting peer")
    print(f"{node.name}: {missing_count} posts missing, {rejection_count} links rejected")
    failure_count += missing_count + rejection_count > 0
report_failures("nodes that lack a post or rejected the honest relay", failure_count)
