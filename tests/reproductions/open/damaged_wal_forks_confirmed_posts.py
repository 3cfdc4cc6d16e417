"""Steps: an author writes 20 posts, which its relay and a follower store. Its process is killed, as a phone's usually is.
One byte of the sixth post in store.sqlite-wal is corrupted. The device starts offline, passes `storage check`, writes one
post, and then connects. With --control the device stops cleanly, and the same byte is corrupted in store.sqlite.

Expected (B1, OPS9): the damage is detected, the device writes to a new log, and the follower shows all 21 posts.
Got: the device silently drops every commit from the damaged frame on, and its next post forks the log. The follower
stops showing 15 posts that were confirmed and stored on two peers, and never shows the new one.
Cause: SQLite's recovery ends at the first WAL frame with a wrong checksum. Store::open_database_file in
crates/shardfeed-store/src/open.rs does not notice the later commit frames with the current salt, so the incarnation and
the generation stay the same (by reading).
"""

import sys

from driver import Node, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
author, follower = Node("author", relay), Node("follower", relay)
follower.follow(author)
texts = {f"post {index:02}" for index in range(20)}
for text in sorted(texts):
    author.publish(text)
wait_until(lambda: follower.get_texts() == texts, "the follower has the posts")

if "--control" in sys.argv:
    author.stop()
    damaged_path = author.directory / "store.sqlite"
else:
    author.kill()
    damaged_path = author.directory / "store.sqlite-wal"
with open(damaged_path, "r+b") as damaged_file:
    damaged_file.seek(damaged_path.read_bytes().index(b'"post 05"') + 1)
    damaged_file.write(b"P")

author.start()
print("exit status of storage check:", author.run_command("storage", "check").returncode)
print("rebuilt:", any(author.directory.glob("damaged-*")), "posts:", len(author.get_texts()))
author.publish("new post")
texts.add("new post")
author.add_peer(relay)
poll_until(lambda: follower.get_texts() == texts, 60)
print("forks:", len(follower.list_all("forks")))
report_failures(
    "confirmed posts that the follower does not show, of 21", len(texts - follower.get_texts())
)
