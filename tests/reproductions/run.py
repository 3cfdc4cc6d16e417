"""Runs reproductions in parallel from the project's root.

A script in fixed/ must pass. One in open/ is expected to fail at its final check, and must not fail
in its set-up. If it passes, the run fails, so that the script is moved to fixed/. The exception is a
script whose description has a line that starts with "Depends on timing:".
"""

import argparse
import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from enum import StrEnum
from pathlib import Path

from driver import FINAL_CHECK_FAILURE_STATUS

ROOT = Path(__file__).resolve().parent
TIMEOUT_S = 900
TIMING_DECLARATION = re.compile(r"^( \* )?Depends on timing: \S", re.MULTILINE)
running_process_ids: set[int] = set()


class Outcome(StrEnum):
    PASSED = "passed"
    FAILED = "FAILED"
    EXPECTED_FAILURE = "expected failure"
    PASS_BY_TIMING = "pass by timing"
    UNEXPECTED_PASS = "UNEXPECTED PASS"


def list_scripts(names: list[str]) -> list[Path]:
    """Returns the scripts whose stem or directory is in names, or all of them if names is empty."""
    paths = sorted([*ROOT.glob("*/*.py"), *ROOT.glob("*/*.mjs")])
    # An expected failure often waits for a timeout, so those start first.
    paths.sort(key=lambda path: path.parent.name != "open")
    selected_paths = [
        path for path in paths if not names or {path.stem, path.parent.name} & {*names}
    ]
    if not selected_paths:
        sys.exit(f"no script or directory is named {', '.join(names)}")
    return selected_paths


def kill_process_group(process_id: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process_id, signal.SIGKILL)


def classify_status(path: Path, status: int | None) -> Outcome:
    if path.parent.name != "open":
        return Outcome.PASSED if status == 0 else Outcome.FAILED
    if status == FINAL_CHECK_FAILURE_STATUS:
        return Outcome.EXPECTED_FAILURE
    if status != 0:
        return Outcome.FAILED
    depends_on_timing = TIMING_DECLARATION.search(path.read_text())
    return Outcome.PASS_BY_TIMING if depends_on_timing else Outcome.UNEXPECTED_PASS


def run_script(path: Path) -> Outcome:
    """Runs the script in a process group of its own, which its nodes share."""
    interpreter = ["node"] if path.suffix == ".mjs" else [sys.executable, "-B", "-u"]
    start = time.monotonic()
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary_directory,
        tempfile.TemporaryFile("w+", errors="replace") as output_file,
    ):
        process = subprocess.Popen(
            [*interpreter, str(path)],
            stdin=subprocess.DEVNULL,
            stdout=output_file,
            stderr=subprocess.STDOUT,
            start_new_session=True,
            env={**os.environ, "TMPDIR": temporary_directory, "PYTHONPATH": str(ROOT)},
        )
        running_process_ids.add(process.pid)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(TIMEOUT_S)
        status = process.returncode
        kill_process_group(process.pid)
        process.wait()
        running_process_ids.discard(process.pid)
        output_file.seek(0)
        output = output_file.read().strip()
    if status is None:
        output += f"\ntimeout after {TIMEOUT_S} s"
    outcome = classify_status(path, status)
    details = output if outcome == Outcome.FAILED else output.rpartition("\n")[2]
    if outcome == Outcome.UNEXPECTED_PASS:
        details += "; move the script to fixed/ if its bug is fixed"
    duration_s = time.monotonic() - start
    print(f"{outcome}: {path.parent.name}/{path.stem} ({duration_s:.0f} s): {details}", flush=True)
    return outcome


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="script or directory names; all by default")
    # A script mostly waits, and uses about an eighth of a core.
    default_job_count = max(2, len(os.sched_getaffinity(0)))
    parser.add_argument("--jobs", type=int, default=default_job_count, help="scripts at a time")
    parser.add_argument("--exclude", nargs="+", default=[], help="names of scripts to leave out")
    parser.add_argument("--list", action="store_true", help="print the paths and run nothing")
    arguments = parser.parse_args()
    paths = [path for path in list_scripts(arguments.names) if path.stem not in arguments.exclude]
    if arguments.list:
        print(*paths, sep="\n")
        return
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    executor = ThreadPoolExecutor(arguments.jobs)
    try:
        counts = Counter(executor.map(run_script, paths))
    finally:
        executor.shutdown(wait=False, cancel_futures=True)
        for process_id in list(running_process_ids):
            kill_process_group(process_id)
    print(", ".join(f"{outcome.lower()}: {counts[outcome]}" for outcome in Outcome))
    sys.exit(counts[Outcome.FAILED] + counts[Outcome.UNEXPECTED_PASS] > 0)


if __name__ == "__main__":
    main()
