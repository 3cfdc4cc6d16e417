"""Two phones on one Wi-Fi network. android/test-node starts it in namespaces of its own.

A phone is the app's supervisor on a desktop JVM, and the APK's node under QEMU without netlink
and with an empty /etc and environment.
"""

import json
import os
import re
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

PACKAGE, QEMU = sys.argv[1:]
TEST_DIRECTORY = Path(__file__).parent
PHOTO = (TEST_DIRECTORY / "../../docs/images/timeline.png").read_bytes()
RELAY_IP = "192.168.1.1"
TIMEOUT_S = 120
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
# Each start of a node writes its own trace.
LAUNCHER = f"""mount -t tmpfs none /etc
exec env -i TMPDIR="$TMPDIR" ./refuse-netlink {QEMU} -strace -D "trace-$$" \
    ./libshardfeed.so "$@" """


def run_commands(text):
    subprocess.run(["sh", "-ec", text], check=True)


def wait_until(description, get_value):
    start_time = time.monotonic()
    while True:
        try:
            if value := get_value():
                print(f"{description}: {time.monotonic() - start_time:.1f} s", flush=True)
                return value
            error = None
        except (OSError, ValueError, subprocess.CalledProcessError) as failure:
            error = failure
        assert time.monotonic() < start_time + TIMEOUT_S, f"timeout: {description} ({error})"
        time.sleep(0.2)


class Phone:
    def __init__(self, name, ip):
        self.name, self.ip = name, ip
        run_commands(f"""mkdir {name}; ip netns add {name}
            ip link add {name} type veth peer wlan0 netns {name}; ip link set {name} master lan up
            ip -n {name} address add {ip}/24 dev wlan0
            ip -n {name} link set lo up; ip -n {name} link set wlan0 up""")
        self.start_host()
        self.user_id = wait_until(f"{name} starts", lambda: self.call_api("/status"))["user_id"]

    def start_host(self):
        with open(f"{self.name}.alerts", "a") as alerts, open(f"{self.name}.log", "a") as log:
            self.host = subprocess.Popen(
                [
                    *("ip", "netns", "exec", self.name, "java", "-Djdk.net.hosts.file=hosts"),
                    *("-Duser.language=en", "org.shardfeed.core.DesktopHost", self.name, PACKAGE),
                    *("unshare", "--mount", "sh", "-ec", LAUNCHER, "sh"),
                ],
                stdin=subprocess.PIPE,
                stdout=alerts,
                stderr=log,
                text=True,
            )

    def kill_node(self):
        tasks = Path(f"/proc/{self.host.pid}/task")
        [process_id] = "".join(path.read_text() for path in tasks.glob("*/children")).split()
        os.kill(int(process_id), signal.SIGKILL)

    def set_network(self, name):
        print(name, file=self.host.stdin, flush=True)

    def send_request(self, path, body=None, method=None):
        endpoint = json.loads(Path(self.name, "node/api.json").read_text())
        command = [
            *("ip", "netns", "exec", self.name, "curl", "-sf", "--noproxy", "*", "-m", "60"),
            *("-H", f"Authorization: Bearer {endpoint['token']}", f"{endpoint['url']}/v1{path}"),
            *(() if body is None else ("--data-binary", "@-")),
            *(() if method is None else ("-X", method)),
        ]
        return subprocess.run(command, input=body, stdout=subprocess.PIPE, check=True).stdout

    def call_api(self, path, body=None):
        return json.loads(self.send_request(path, body and json.dumps(body).encode()))

    def list_texts(self, group_id):
        entries = self.call_api(f"/entries?group_id={group_id}&limit=1000")["entries"]
        return sorted(entry["content"]["text"] for entry in entries)

    def list_alerts(self):
        lines = Path(f"{self.name}.alerts").read_text().splitlines()
        return [json.loads(line)["body"] for line in lines]

    def list_linked_hosts(self):
        peers = self.call_api("/peers")["peers"]
        return {peer["address"].rpartition(":")[0] for peer in peers if peer["connected"]}


def download_package(ip):
    with OPENER.open(f"http://{ip}:7657/android/shardfeed.apk", timeout=TIMEOUT_S) as response:
        return response.read()


def check_chat(sender, receiver):
    wait_until("they find each other", lambda: receiver.ip in sender.list_linked_hosts())
    # An invitation from a stranger raises no alert.
    receiver.send_request(f"/follows/{sender.user_id}", b"{}", "PUT")
    group_id = sender.call_api("/groups", {"name": "Village"})["group_id"]
    sender.call_api(f"/groups/{group_id}/members", {"user_id": receiver.user_id})
    wait_until("the invitation alerts", receiver.list_alerts)
    receiver.call_api("/groups/join", {"group_id": group_id})
    wait_until("the invitee joins", lambda: receiver.call_api(f"/groups/{group_id}")["can_post"])
    upload = sender.send_request(f"/blobs?group_id={group_id}&keep_metadata=true", PHOTO)
    attachment = {**json.loads(upload), "name": "photo.png", "media_type": "image/png"}
    content = {"text": "photo", "attachments": [attachment]}
    sender.call_api("/entries", {"group_id": group_id, "content": content})
    wait_until("the message arrives", lambda: receiver.list_texts(group_id) == ["photo"])
    photo_path = f"/blobs/{attachment['blob_id']}?author={sender.user_id}"
    assert receiver.send_request(photo_path) == PHOTO
    wait_until("the message alerts", lambda: len(receiver.list_alerts()) > 1)

    receiver.kill_node()
    receiver.host.kill()
    receiver.host.wait()
    receiver.start_host()
    wait_until("the killed app returns", lambda: sender.ip in receiver.list_linked_hosts())
    assert receiver.send_request(photo_path) == PHOTO
    # Longer than the greatest delay of an alert that follows its message.
    time.sleep(3)
    assert receiver.list_alerts() == ["Unknown name: New invitation", "Unknown name: photo"]
    return group_id


def check_kills(phones, group_id):
    expected = ["photo"]
    for round_index in range(3):
        for phone in phones:
            for index in range(5):
                expected.append(f"{phone.name} {round_index} {index}")
                phone.call_api(
                    "/entries", {"group_id": group_id, "content": {"text": expected[-1]}}
                )
            phone.kill_node()
        wait_until(
            f"both have {len(expected)} messages after a kill",
            lambda: all(phone.list_texts(group_id) == sorted(expected) for phone in phones),
        )


def check_relay_and_mobile_data(phone, neighbour):
    command = [QEMU, "./libshardfeed.so", "run", "--data-dir=relay", "--relay", "--no-discovery"]
    command += ["--no-push", "--web-listen=0.0.0.0:7657", f"--android-apk={PACKAGE}"]
    with open("relay.log", "w") as log:
        subprocess.Popen(command, stderr=log)
    package = Path(PACKAGE).read_bytes()
    wait_until("the relay offers the APK", lambda: download_package(RELAY_IP) == package)
    assert download_package(phone.ip) == package
    phone.call_api("/peers", {"address": "relay.test:7655"})
    wait_until("the relay's name resolves", lambda: "relay.test" in phone.list_linked_hosts())
    phone.set_network("mobile")
    wait_until("mobile data ends LAN links", lambda: phone.list_linked_hosts() == {"relay.test"})
    phone.set_network("wifi")
    wait_until("Wi-Fi restores them", lambda: neighbour.ip in phone.list_linked_hosts())


def check_system_calls():
    lines = (TEST_DIRECTORY / "system-calls.txt").read_text().splitlines()
    allowed = {name for line in lines if not line.startswith("#") for name in line.split()}
    traces = "".join(path.read_text(errors="replace") for path in Path().glob("trace-*"))
    # The lines of concurrent threads interleave.
    names = set(re.findall(r"\d ([a-z][a-z0-9_]+)\(", traces))
    names |= set(re.findall(r"Unknown syscall \d+", traces))
    assert {"accept4", "futex"} <= names, "the traces are incomplete"
    assert names <= allowed, f"not in system-calls.txt: {sorted(names - allowed)}"
    print(f"Android allows all {len(names)} system calls: {' '.join(sorted(names))}")


run_commands(f"""mount -t tmpfs none /run; echo {RELAY_IP} relay.test >hosts; ip link set lo up
    ip link add lan type bridge mcast_snooping 0; ip address add {RELAY_IP}/24 dev lan
    ip link set lan up""")
phones = [Phone("first", "192.168.1.11"), Phone("second", "192.168.1.12")]
check_kills(phones, check_chat(*phones))
check_relay_and_mobile_data(*phones)
check_system_calls()
