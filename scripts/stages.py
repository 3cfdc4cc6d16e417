"""Runs the named stages or suites and their dependencies, several at a time.

Prints each stage's output and duration when it ends. The summary repeats the output of failed stages.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import IO

ROOT = Path(__file__).resolve().parent.parent
TARGET_DIRECTORY = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
CORES_PER_STAGE = 3


@dataclass
class Stage:
    command: str
    dependencies: tuple[str, ...] = ()
    is_idle: bool = False
    """Whether the command only waits, so that it does not count against the number of jobs."""
    predecessors: tuple[str, ...] = ()
    """Stages that end before this one starts, if they are selected. They need not pass."""


def list_old_releases() -> list[str]:
    """Returns the versions of the releases that the reproductions start."""
    sources = "".join(path.read_text() for path in ROOT.glob("tests/reproductions/*/*.[pm][yj]*"))
    versions = set(re.findall(r"SHARDFEED_BINARY_(\d+_\d+_\d+)", sources))
    return sorted(version.replace("_", ".") for version in versions)


OLD_RELEASES = {
    f"release-{version}": Stage(
        f"{'' if version == '0.2.0' else 'nice '}scripts/build-old-release {version}",
        ("browser-tools",),
    )
    for version in list_old_releases()
}
CLIPPY = "cargo clippy --locked --profile checks"
LAB = '"$TARGET"/debug/shardfeed-lab'
REPRODUCE = "SHARDFEED_TEST_ENGINE=release scripts/test-reproductions"
BROWSER_STAGES = ("binaries", "engine", "test-tools", "npm")
BACKUP_SCRIPT = "backup_outlasts_response_timeout"
UPGRADE_SCRIPTS = "app_upgrade_completes_on_slow_link slow_link_never_upgrades_app"

# Tests in real time fail on a saturated machine, so each group waits for the groups before it.
# They all fit into the time that the idle stages wait.
HEAVY_STAGES = ("engine", *OLD_RELEASES, "bindings", "rustdoc", "lint-packages", "500-seeds")
BEFORE_WEB_TESTS = (*HEAVY_STAGES, "rust-tests")
BEFORE_LIGHT_TESTS = (*BEFORE_WEB_TESTS, "web-tests")
SCENARIOS = ("village-faults", "village-rejoin")
BEFORE_REPRODUCTIONS = (*BEFORE_LIGHT_TESTS, "lan-tests", "binding-tests", *SCENARIOS)

# Stages start in this order. The two idle ones take about 9 and 11 minutes. `nice` marks work that
# they do not depend on and that has no timeout.
STAGES = {
    "binaries": Stage("scripts/build-tests"),
    "browser-tools": Stage("scripts/install-browser-tools --no-engine"),
    "system-tools": Stage("scripts/install-packages dbus-daemon:dbus ip:iproute2 strace:strace"),
    "test-tools": Stage("scripts/install-test-tools", ("browser-tools",)),
    "npm": Stage("scripts/install-npm-packages"),
    "engine": Stage(
        'scripts/build-browser-engine "$TARGET"/browser/test-engine', ("browser-tools",)
    ),
    "slow-backup": Stage(
        f"{REPRODUCE} {BACKUP_SCRIPT}", ("binaries", "system-tools"), is_idle=True
    ),
    "slow-upgrade": Stage(
        f"{REPRODUCE} {UPGRADE_SCRIPTS}", (*BROWSER_STAGES, "release-0.2.0"), is_idle=True
    ),
    **OLD_RELEASES,
    "bindings": Stage("nice scripts/build-bindings", ("binaries",)),
    "rust-tests": Stage(
        "scripts/test-rust", ("binaries", "system-tools"), predecessors=HEAVY_STAGES
    ),
    "web-tests": Stage(
        "SHARDFEED_TEST_ENGINE=release scripts/test-web",
        BROWSER_STAGES,
        predecessors=BEFORE_WEB_TESTS,
    ),
    "lan-tests": Stage(
        "SHARDFEED_TEST_ENGINE=release scripts/test-lan",
        BROWSER_STAGES,
        predecessors=BEFORE_LIGHT_TESTS,
    ),
    "reproductions": Stage(
        f"{REPRODUCE} --exclude {BACKUP_SCRIPT} {UPGRADE_SCRIPTS}",
        (*BROWSER_STAGES, "bindings", *OLD_RELEASES),
        predecessors=BEFORE_REPRODUCTIONS,
    ),
    **{
        name: Stage(
            f'{LAB} run scenarios/{name}.toml --report "$TARGET"/{name}.json',
            ("binaries",),
            predecessors=BEFORE_LIGHT_TESTS,
        )
        for name in SCENARIOS
    },
    "file-crowd": Stage(
        "cargo test --locked --workspace --test node -- --ignored one_photo_reaches_150_readers",
        ("rust-tests",),
    ),
    "format": Stage("cargo fmt --all --check"),
    "clippy": Stage(f"nice {CLIPPY} --workspace --all-targets --all-features -- --deny warnings"),
    "clippy-wasm": Stage(
        f'PATH="$TARGET"/browser/rust/bin:$PATH nice {CLIPPY} --package shardfeed-web --no-deps '
        '--target wasm32-unknown-unknown --target-dir "$TARGET"/browser/build -- --deny warnings',
        ("browser-tools",),
    ),
    "rustdoc": Stage(
        "RUSTDOCFLAGS='--deny warnings' "
        "nice cargo doc --workspace --lib --all-features --no-deps --locked --profile checks",
        ("clippy",),
    ),
    "lint-packages": Stage("nice scripts/lint-packages"),
    "lint-javascript": Stage("nice npm run lint", ("npm",)),
    "lint-scripts": Stage("scripts/lint-scripts"),
    "licenses": Stage('"$TARGET"/lint/bin/python -B scripts/check_licenses.py', ("lint-scripts",)),
    "mypy": Stage(
        'MYPYPATH="$TARGET"/bindings "$TARGET"/lint/bin/mypy --strict --follow-imports silent '
        '--cache-dir "$TARGET"/mypy crates/shardfeed-ffi/tests',
        ("bindings", "lint-scripts"),
    ),
    "binding-tests": Stage(
        "scripts/test-bindings", ("bindings", "test-tools"), predecessors=BEFORE_LIGHT_TESTS
    ),
    "android-tests": Stage(
        "android/test-java",
        ("binaries", "system-tools", "test-tools"),
        predecessors=BEFORE_LIGHT_TESTS,
    ),
    "full-disk-tests": Stage(
        "scripts/test-full-disk", ("binaries",), predecessors=BEFORE_LIGHT_TESTS
    ),
    "mass-enrolment": Stage(
        "nice cargo test --workspace --locked --test node five_hundred_members_who_scan"
        " -- --ignored",
        ("binaries",),
    ),
    "50-seeds": Stage(f"nice {LAB} simulate --count 50", ("binaries",)),
    "500-seeds": Stage(f"nice {LAB} simulate --count 500", ("binaries",)),
}
QUICK_LINTS = ("format", "clippy", "clippy-wasm", "lint-javascript", "lint-scripts", "licenses")
SUITES = {
    "check": (*QUICK_LINTS, "rust-tests", "50-seeds"),
    "lint": (*QUICK_LINTS, "rustdoc", "lint-packages", "mypy"),
    "test": (
        *("rust-tests", "full-disk-tests", "binding-tests", "web-tests", "lan-tests", "500-seeds"),
        *("android-tests", "mass-enrolment", "file-crowd"),
        *("reproductions", "slow-backup", "slow-upgrade", *SCENARIOS),
    ),
}


@dataclass
class Job:
    name: str
    process: subprocess.Popen
    output_file: IO[str]
    start_time: float


def select_stages(names: list[str]) -> list[str]:
    """Returns the stages that names and their dependencies stand for, in the order of STAGES."""
    selected, pending = set(), list(names)
    while pending:
        name = pending.pop()
        selected.add(name)
        pending += SUITES[name] if name in SUITES else STAGES[name].dependencies
    return [name for name in STAGES if name in selected]


def start_job(name: str) -> Job:
    output_file = tempfile.TemporaryFile("w+", errors="replace")  # noqa: SIM115
    process = subprocess.Popen(
        ["bash", "-c", STAGES[name].command],
        cwd=ROOT,
        env={**os.environ, "TARGET": str(TARGET_DIRECTORY)},
        stdin=subprocess.DEVNULL,
        stdout=output_file,
        stderr=subprocess.STDOUT,
    )
    return Job(name, process, output_file, time.monotonic())


def is_reachable(name: str, failed: set[str]) -> bool:
    """Returns whether neither the stage nor any direct or indirect dependency is in failed."""
    dependencies = STAGES[name].dependencies
    return name not in failed and all(is_reachable(other, failed) for other in dependencies)


def run_stages(pending: list[str], job_count: int) -> bool:
    """Returns whether every stage passed. A stage whose dependency failed does not run."""
    start_time = time.monotonic()
    jobs: dict[int, Job] = {}
    failed, failure_outputs, summaries = set(), [], []
    unfinished = set(pending)
    while True:
        unfinished = {name for name in unfinished if is_reachable(name, failed)}
        for name in [name for name in pending if name in unfinished]:
            if unfinished.intersection(STAGES[name].dependencies + STAGES[name].predecessors):
                continue
            busy_count = sum(not STAGES[job.name].is_idle for job in jobs.values())
            if STAGES[name].is_idle or busy_count < job_count:
                pending.remove(name)
                job = start_job(name)
                jobs[job.process.pid] = job
        if not jobs:
            break
        process_id, status, usage = os.wait4(-1, 0)
        job = jobs.pop(process_id)
        job.process.returncode = os.waitstatus_to_exitcode(status)
        with job.output_file:
            job.output_file.seek(0)
            output = job.output_file.read()
        summaries.append(
            f"{job.name}: {'FAILED' if status else 'passed'}, from {job.start_time - start_time:.0f}"
            f" to {time.monotonic() - start_time:.0f} s, {usage.ru_utime + usage.ru_stime:.0f} CPU s"
        )
        if status:
            failure_outputs.append(f"Output of {job.name}:\n{output}")
            failed.add(job.name)
        unfinished.remove(job.name)
        print(output + summaries[-1], flush=True)
    summaries += [f"{name}: NOT RUN, because a dependency failed" for name in pending]
    print("", *failure_outputs, *summaries, sep="\n")
    return not failure_outputs and not pending


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=[*SUITES, *STAGES])
    default_job_count = -(-len(os.sched_getaffinity(0)) // CORES_PER_STAGE)
    parser.add_argument("--jobs", type=int, default=default_job_count, help="stages at a time")
    arguments = parser.parse_args()
    sys.exit(not run_stages(select_stages(arguments.names), arguments.jobs))


if __name__ == "__main__":
    main()
