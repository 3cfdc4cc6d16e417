"""Rounds of random load and faults. Each ends with checks of delivery."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cooperative import Cooperative, is_acknowledged
from network import Node, set_uplink, wait_until
from registers import Knowledge


def restore_node(cooperative: Cooperative, node: Node, earlier_blob_ids: set[str]) -> None:
    node.kill()
    node.restore_backup()
    if client := cooperative.clients.get(node.name):
        with client.lock:
            client.knowledge = Knowledge()
            uploads = {
                key for key, file in list(cooperative.model.files.items()) if file[1] is client
            }
            cooperative.model.restored_blob_ids |= (
                uploads - earlier_blob_ids - cooperative.model.confirmed_blob_ids
            )
    node.start()


def inject_faults(
    cooperative: Cooperative, nodes: list[Node], stop: threading.Event, seed: float
) -> None:
    generator = random.Random(seed)
    while not stop.wait(generator.uniform(0.2, 2)):
        node, fault = generator.choice(nodes), generator.choice(["kill", "pause", "cut"])
        duration_s = generator.choice([0, 1, 3, 6, 12, 25])
        cooperative.history.record_event(fault, node=node.name)
        if fault == "pause":
            node.set_paused(True)
            stop.wait(duration_s)
            node.set_paused(False)
        elif fault == "cut":
            node.set_connected(False)
            stop.wait(duration_s)
            node.set_connected(True)
        else:
            node.kill()
            stop.wait(duration_s)
            restart_offline(cooperative, node)
        cooperative.history.record_event("heal", node=node.name)


def restart_offline(cooperative: Cooperative, node: Node) -> None:
    """Checks a killed node's own store before a peer can refill it."""
    node.set_connected(False)
    node.start()
    if client := cooperative.clients.get(node.name):
        with client.lock:
            client.read_state()
    node.set_connected(True)


def change_enrolments(cooperative: Cooperative, round_index: int, newcomer: Node) -> None:
    """Retries each call until it is acknowledged, as a user would."""
    calls = [lambda: cooperative.enrol_node(newcomer, newcomer.name)]
    if round_index == 0:
        calls.append(lambda: cooperative.enrol_node(cooperative.nodes["copier"], "dave"))
    if round_index == 1:
        path = f"/community/members/{cooperative.nodes['withdrawn'].user_id}"
        calls.append(lambda: cooperative.office.call("DELETE", path))
        cooperative.is_withdrawn = True
    for call in calls:
        wait_until(lambda call=call: is_acknowledged(call), "an enrolment call succeeds")


def run_round(cooperative: Cooperative, index: int) -> None:
    restored = cooperative.nodes[
        cooperative.random.choice([*cooperative.clients, "relay1", "relay2"])
    ]
    if restored is cooperative.office and index == 1:
        restored = cooperative.nodes["admin"]
    newcomer = cooperative.add_node(f"new{index}", cooperative.random.choice(["lan", "wan"]))
    restored.kill()
    restored.save_backup()
    restored.start()
    earlier_blob_ids, duration_s = (
        set(cooperative.model.files),
        cooperative.options.round_duration_s,
    )
    others = [node for node in cooperative.nodes.values() if node is not restored]
    cooperative.random.shuffle(others)
    stop_faults, stop_load = threading.Event(), threading.Event()
    with ThreadPoolExecutor(64) as executor:
        loads = [
            executor.submit(client.run_load, stop_load) for client in cooperative.clients.values()
        ]
        tasks = [
            executor.submit(
                inject_faults, cooperative, others[i::4], stop_faults, cooperative.random.random()
            )
            for i in range(4)
        ]
        try:
            time.sleep(duration_s / 4)
            tasks.append(executor.submit(change_enrolments, cooperative, index, newcomer))
            time.sleep(duration_s / 4)
            restored.set_connected(cooperative.random.random() < 0.5)
            time.sleep(duration_s / 8)
            cooperative.history.record_event("restore", node=restored.name)
            restore_node(cooperative, restored, earlier_blob_ids)
            time.sleep(duration_s / 8)
            restored.set_connected(True)
            cooperative.history.record_event("uplink cut")
            set_uplink(False)
            time.sleep(duration_s / 4)
        finally:
            stop_faults.set()
            stop_load.set()
        for task in tasks + loads:
            task.result()
    lan = [client for client in cooperative.clients.values() if client.node.bridge == "lan"]
    cooperative.wait_for_delivery(
        f"lan {index}", lambda: cooperative.list_differences(lan, Knowledge())
    )
    set_uplink(True)
    cooperative.history.record_event("uplink restored")
    cooperative.add_client(newcomer, cooperative.village_group)
    cooperative.wait_for_delivery(f"all {index}", cooperative.list_final_problems)
    cooperative.check_files(f"files {index}")
