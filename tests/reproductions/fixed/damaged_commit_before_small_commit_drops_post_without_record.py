"""Steps: as in fixed/damaged_commit_before_small_commit_drops_post.py, but store.commit is deleted after the kill.
A disk can lose that file, and earlier releases have none.

Expected (OPS9, DUR3): the same result as with the file.
Got: both commits are dropped.
"""

import runpy
from pathlib import Path

from driver import Node

kill_process = Node.kill


def kill_and_delete_record(node: Node) -> None:
    kill_process(node)
    (node.directory / "store.commit").unlink()


Node.kill = kill_and_delete_record
runpy.run_path(
    str(Path(__file__).parents[1] / "fixed" / "damaged_commit_before_small_commit_drops_post.py")
)
