/**
 * Steps: while its relay is down, a browser device sends a file of 100 kB to a group. Other data then fills the disk,
 * and the app is opened again. The other data is removed, the relay returns, and the user leaves the group while the
 * other member is online. The app is then opened once more. With --control the disk never fills. The script needs
 * permission to create a mount namespace.
 *
 * Expected: DUR8 and DUR3. The other member has the message and its file.
 * Got: the member has the message, and no node has the file.
 * Cause: as in full_disk_start_hides_files.mjs, BlobStore::load_index in crates/shardfeed-store/src/blobs/mod.rs keeps
 * an empty index (by reading). The handover therefore offers no file, and the next start deletes the group's files.
 */

import { rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import {
  Browser,
  IS_CONTROL,
  mountSmallDisk,
  Node,
  pollUntil,
  reportFailures,
  sleep,
  waitUntil,
} from "../browser_driver.mjs";

const diskDirectory = mountSmallDisk(200);
const otherDataPath = join(diskDirectory, "other data");
const relay = await Node.createRelay("relay");
const phone = await Browser.create("phone", relay.appUrl, join(diskDirectory, "profile"));
const member = await Node.create("member", ["--peer", relay.address]);
const { group_id } = await member.call("POST", "/v1/groups", { name: "tea growers" });
const { invite_code } = await member.call("POST", `/v1/groups/${group_id}/members`, {
  user_id: phone.userId,
});
await phone.call("POST", "/v1/groups/join", { invite_code });
await waitUntil(() => phone.publish("hello", { group_id }), "the device joins");
await relay.stop();
const attachment = await phone.call("POST", `/v1/blobs?group_id=${group_id}`, "a".repeat(100_000));
await phone.call("POST", "/v1/entries", {
  group_id,
  content: { text: "list", attachments: [attachment] },
});

/** Takes the remaining space, including any that the browser has freed since the last call. */
function fillDisk() {
  try {
    while (!IS_CONTROL) writeFileSync(otherDataPath, Buffer.alloc(1 << 20), { flag: "a" });
  } catch (error) {
    if (error.code !== "ENOSPC") throw error;
  }
}

fillDisk();
const fillTimer = setInterval(fillDisk, 5);
await phone.loadApp();
await sleep(5000);
clearInterval(fillTimer);
rmSync(otherDataPath, { force: true });
await relay.start();
await waitUntil(
  async () => (await member.listTexts(`group_id=${group_id}`)).includes("list"),
  "the message arrives",
);
await waitUntil(
  () => phone.call("POST", `/v1/groups/${group_id}/leave-and-delete`),
  "the user leaves",
);
await sleep(20_000);
await phone.loadApp();
await sleep(5000);

const isReadable = async (node) =>
  (await node.sendRequest("GET", `/v1/blobs/${attachment.blob_id}`)).status === 200;
const isHandedOver = await pollUntil(() => isReadable(member), 60);
console.log(
  `the member can read the file: ${isHandedOver}; the leaver can: ${await isReadable(phone)}`,
);
console.log([...new Set(phone.consoleLines.filter((line) => line.startsWith("message=")))]);
await reportFailures("lost files", Number(!isHandedOver));
