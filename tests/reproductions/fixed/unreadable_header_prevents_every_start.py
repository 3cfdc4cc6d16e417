"""Runs unreadable_sector_prevents_every_start.py with --header."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--header")
runpy.run_path(str(Path(__file__).with_name("unreadable_sector_prevents_every_start.py")))
