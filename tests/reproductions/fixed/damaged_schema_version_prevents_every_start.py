"""Steps: a device is stopped, and one bit of the schema version in its database header flips.

Expected (OPS9): the node rebuilds the store.
Got: it takes the store for that of a newer release, and does not start.
"""

import subprocess

from driver import Node, disable_compression, report_figure

disable_compression()

node = Node("device")
node.publish("post")
node.stop()
path = node.directory / "store.sqlite"
content = bytearray(path.read_bytes())
content[63] ^= 1
path.write_bytes(content)
command = [node.binary, "run", "--data-dir", node.directory, "--no-discovery"]
try:
    subprocess.run(
        [*command, "--listen", node.address, "--api", "127.0.0.1:0"], timeout=10, check=False
    )
except subprocess.TimeoutExpired:
    report_figure("the node starts", True, True)
report_figure("the node starts", False, False)
