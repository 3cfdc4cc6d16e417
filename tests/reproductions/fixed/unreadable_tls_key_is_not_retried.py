"""Steps: a relay serves TLS from certificate files. A renewal replaces both, and makes the key readable for the relay a
moment later, as a deploy hook does with chown or chmod. One browser connects in between. The script needs `openssl` and
permission to create a user namespace. With --control nobody connects in between.

Expected (OPS3): the relay serves the renewed certificate.
Got: it still serves the earlier certificate after 65 s. 3 of 3 runs.
Cause: Certificates::get_acceptor in crates/shardfeed-cli/src/public_port/tls.rs saves the modification times also if the
read fails, and chmod does not change them.
"""

import os
import ssl
import subprocess
import sys

if "--in-namespace" not in sys.argv:  # File modes do not apply to root.
    os.execvp(
        "unshare", ["unshare", "--map-user=1000", sys.executable, "-B", *sys.argv, "--in-namespace"]
    )

from driver import SCRATCH, Node, allocate_address, poll_until, report_figure

certificate_path, key_path, web_address = (
    SCRATCH / "chain.pem",
    SCRATCH / "key.pem",
    allocate_address(),
)


def issue_certificate() -> None:
    options = ["-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=relay.test"]
    subprocess.run(
        ["openssl", "req", *options, "-keyout", key_path, "-out", certificate_path],
        check=True,
        capture_output=True,
    )


def is_certificate_current() -> bool:
    host, port = web_address.split(":")
    return (
        ssl.get_server_certificate((host, int(port))).split()
        == certificate_path.read_text().split()
    )


issue_certificate()
tls_flags = ["--tls-certificate", str(certificate_path), "--tls-key", str(key_path)]
Node("relay", flags=["--relay", "--web-listen", web_address, *tls_flags])
issue_certificate()
key_path.chmod(0)
if "--control" not in sys.argv:
    is_certificate_current()
key_path.chmod(0o600)
is_renewed = poll_until(is_certificate_current, 65)
report_figure("the relay serves the renewed certificate", is_renewed, is_renewed)
