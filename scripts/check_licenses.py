"""Fails if a dependency in Cargo.lock is offered under no accepted license."""

import json
import subprocess
import sys
from pathlib import Path

from license_expression import Licensing

# These allow a binary to be distributed under the project's licenses. MPL-2.0, which UniFFI has,
# applies only to changes of its own files.
ACCEPTED_LICENSES = {
    *("Apache-2.0", "BSD-2-Clause", "BSD-3-Clause", "CC0-1.0", "ISC", "MIT", "MIT-0", "MPL-2.0"),
    *("Unicode-3.0", "Zlib"),
}
LICENSING = Licensing()


def is_accepted(expression) -> bool:
    if isinstance(expression, LICENSING.AND):
        return all(map(is_accepted, expression.args))
    if isinstance(expression, LICENSING.OR):
        return any(map(is_accepted, expression.args))
    return str(expression) in ACCEPTED_LICENSES


metadata = subprocess.check_output(
    ["cargo", "metadata", "--locked", "--all-features", "--format-version", "1"],
    cwd=Path(__file__).parent,
)
packages = json.loads(metadata)["packages"]
problems = [
    f"{package['name']} {package['version']} has the license {package['license']}"
    for package in packages
    # Older manifests write a slash for OR.
    if not is_accepted(LICENSING.parse((package["license"] or "").replace("/", " OR ")))
]
print(*problems, f"{len(problems)} of {len(packages)} packages lack an accepted license", sep="\n")
sys.exit(bool(problems))
