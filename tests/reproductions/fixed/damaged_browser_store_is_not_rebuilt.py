"""Steps: a browser device writes 20 posts, which its relay stores, and 10 MB of other entries. While Chromium is
closed, one byte of one post changes in the profile directory. The app is opened again next to the relay. --control
changes no byte. Needs chromium.

Expected: within 60 s the device lists the 20 posts again, as a native device does (OPS9, WEB5, DUR4).
Got: the device answers no API call, not even /v1/status.
Cause: by reading, open_hosted in crates/shardfeed-store/src/hosted.rs has no rebuild, and rebuild in
crates/shardfeed-store/src/recovery/mod.rs needs a directory of the file system.
"""

import json
import os
import subprocess
import sys

from driver import (
    SCRATCH,
    Node,
    allocate_address,
    poll_until,
    processes,
    report_failures,
    require,
    wait_until,
)


class Browser:
    """One Chromium process with one page, controlled through the DevTools pipe."""

    def __init__(self, url: str):
        flags = [
            "--headless",
            "--no-sandbox",
            "--disable-background-networking",
            "--remote-debugging-pipe",
        ]
        command = ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 >/dev/null 2>&1', "sh", *flags]
        self.process = subprocess.Popen(
            [*command, f"--user-data-dir={SCRATCH / 'profile'}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        processes.append(self.process)
        self.request_id, self.buffer, self.session = 0, b"", {}
        target = self.send_request("Target.createTarget", url=url)
        self.session = self.send_request("Target.attachToTarget", **target, flatten=True)

    def send_request(self, method: str, **parameters) -> dict:
        self.request_id += 1
        request = {"id": self.request_id, "method": method, "params": parameters, **self.session}
        self.process.stdin.write(json.dumps(request).encode() + b"\0")
        self.process.stdin.flush()
        while True:
            while b"\0" not in self.buffer:
                data = os.read(self.process.stdout.fileno(), 65536)
                if not data:
                    return {}
                self.buffer += data
            message, self.buffer = self.buffer.split(b"\0", 1)
            if (response := json.loads(message)).get("id") == self.request_id:
                return response.get("result", {})

    def call_api(self, method: str, path: str, body=None) -> dict:
        """Returns the response body, also that of an error, or an empty dict if there is none within 5 s."""
        options = {
            "method": method,
            "headers": {"Content-Type": "application/json"},
            "body": body and json.dumps(body),
        }
        request = (
            f"fetch({json.dumps(path)}, {json.dumps(options)}).then(response => response.json())"
        )
        expression = f"Promise.race([{request}, new Promise(resolve => setTimeout(resolve, 5000))])"
        result = self.send_request(
            "Runtime.evaluate", expression=expression, awaitPromise=True, returnByValue=True
        )
        return result.get("result", {}).get("value") or {}

    def close(self) -> None:
        self.session = {}
        self.send_request("Browser.close")
        self.process.wait()


web_address = allocate_address()
url = f"http://localhost:{web_address.rsplit(':', 1)[1]}/"
relay = Node(
    "relay",
    flags=[
        "--relay",
        "--web-url",
        url.replace("http:", "https:").rstrip("/"),
        "--web-listen",
        web_address,
    ],
)
browser = Browser(url)
wait_until(lambda: "user_id" in browser.call_api("GET", "/v1/status"), "the browser device starts")
for index in range(20):
    # A content with filler is not compressed, so the script can find it in the profile.
    content = {"text": f"browser post {index:02}", "filler": "x" * 100}
    browser.call_api("POST", "/v1/entries", {"purpose": "posts", "content": content})
wait_until(lambda: len(relay.get_texts(purpose="posts")) == 20, "the relay stores the posts")
# These writes cause a checkpoint, which moves the posts from the write-ahead log to the database file.
for _ in range(100):
    browser.call_api(
        "POST",
        "/v1/entries",
        {"purpose": "data", "content": {"values": list(range(10_000, 27_000))}},
    )
browser.close()

if "--control" not in sys.argv:
    paths = [
        path
        for path in (SCRATCH / "profile").rglob("*")
        if path.is_file() and b"browser post 10" in path.read_bytes()
    ]
    require(paths, "precondition failed: no file of the profile contains the post")
    for path in paths:
        path.write_bytes(path.read_bytes().replace(b"browser post 10", b"Browser post 10"))
browser = Browser(url)


def count_missing() -> int:
    return 20 - len(browser.call_api("GET", "/v1/entries?purpose=posts").get("entries", []))


poll_until(lambda: count_missing() == 0, 65)
for path in ("/v1/status", "/v1/timeline", "/v1/entries?purpose=posts"):
    print(path, json.dumps(browser.call_api("GET", path))[:160])
missing_count = count_missing()
browser.close()
report_failures("posts that the browser device cannot list, of 20", missing_count)
