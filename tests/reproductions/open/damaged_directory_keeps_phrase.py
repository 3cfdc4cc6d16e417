"""Steps: one byte of an entry is corrupted before the user has confirmed the recovery phrase, so the node rebuilds its
store. The user then confirms the phrase and deletes a post. Each store that is left in the data directory is opened and
asked for the phrase. With --control no byte is corrupted.

Expected (DEV11): confirming the phrase erases it from the data directory.
Got: damaged-1 still returns the phrase. The deleted post stays on disk too (STO5), and doctor does not mention the
directory.
Cause, by reading: Store::rebuild in crates/shardfeed-store/src/recovery/mod.rs keeps damaged-N without a time limit,
and confirm_recovery_phrase in crates/shardfeed-node/src/app/identity/recovery.rs changes only the present store.
"""

import shutil
import sys
import time

from driver import SCRATCH, Node, make_text, report_failures, require

phone = Node("phone")
phrase, text = phone.get_phrase(), make_text(40)
entry_id = phone.publish(text)["entry_id"]
phone.publish("corrupted", purpose="other")
phone.stop()
if "--control" not in sys.argv:
    with open(phone.directory / "store.sqlite", "r+b") as store_file:
        store_file.seek(store_file.read().index(b'"corrupted"') + 1)
        store_file.write(b"C")
phone.start()
require(text in phone.get_texts(), "the post was not salvaged")
phone.call("DELETE", "/v1/recovery-phrase")
phone.call("DELETE", f"/v1/entries/{entry_id}")
time.sleep(15)
print("doctor:", phone.list_doctor_problems())
phone.stop()
holders = []
for index, path in enumerate(sorted(phone.directory.rglob("store.sqlite"))):
    shutil.copytree(path.parent, SCRATCH / f"copy{index}")
    if phrase.encode() in Node(f"copy{index}").send_bytes("GET", "/v1/recovery-phrase")[1]:
        holders.append(str(path.relative_to(phone.directory)))
print(
    f"stores with the phrase: {holders}; the deleted post is on disk: {phone.has_bytes_on_disk(text.encode())}"
)
report_failures("stores that return the confirmed phrase", len(holders))
