"""Runs the simulation script of this name, which is that of seed 7112348.

Expected (B4): all members show the first message of group 2.
Got: one device lacks it.
"""

import os
import subprocess
from pathlib import Path

from driver import report_figure, require

binary_path = Path(os.environ.get("SHARDFEED_BINARY", "target/release/shardfeed"))
command = [binary_path.with_name("shardfeed-lab"), "simulate", "--scripts"]
result = subprocess.run(
    [*command, Path(__file__).with_suffix(".ron")], capture_output=True, text=True, check=False
)
output = result.stdout + result.stderr
require(" runs " in output, f"the simulation did not run: {output}")
report_figure("result", output.splitlines()[0], result.returncode == 0)
