"""Steps: as in fixed/rebuild_reverts_unfollow_at_page_boundary.py, but store.commit is deleted after the kill.
A disk can lose that file, and earlier releases have none.

Expected (OPS9, DUR3): the same result as with the file.
Got: some removed follows are back.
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
    str(Path(__file__).parents[1] / "fixed" / "rebuild_reverts_unfollow_at_page_boundary.py")
)
