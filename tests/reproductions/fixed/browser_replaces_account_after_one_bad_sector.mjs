/**
 * Steps: a browser device has a post. While Chromium is closed, the first sector of the file that holds store.sqlite is
 * zeroed; FAULT=truncate empties that file instead. keys.sqlite stays intact. With --control nothing is damaged.
 *
 * Expected: OPS9, OPS10, WEB5, docs/browser.md ("Keys and settings have a second copy") and CHANGELOG.md ("A rebuild
 * keeps every intact row and never creates a new user"). The device keeps its user and lists its post.
 */

import { lstatSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import {
  applyTimeout,
  Browser,
  IS_CONTROL,
  Node,
  pollUntil,
  reportFailures,
  sleep,
  waitUntil,
} from "../browser_driver.mjs";

const [FILE_NAME, FAULT] = [
  process.env.FILE_NAME ?? "store.sqlite",
  process.env.FAULT ?? "zero_sector",
];
const relay = await Node.createRelay("relay");
const phone = await Browser.create("phone", relay.appUrl);
await phone.publish("sent");
await waitUntil(async () => (await relay.listTexts()).includes("sent"), "the relay has the post");
// A deletion moves the WAL into the database file.
await phone.call("DELETE", `/v1/entries/${(await phone.publish("deleted")).entry_id}`);
await sleep(3000);
await phone.stop();

const faults = {
  zero_sector: (bytes) => bytes.fill(0, 0, 4096),
  flip_bit: (bytes) => bytes.fill(bytes[100] ^ 1, 100, 101),
  truncate: () => Buffer.alloc(0),
  zero_second_sector: (bytes) => bytes.fill(0, 4096, 8192),
};
for (const name of IS_CONTROL ? [] : readdirSync(phone.profileDirectory, { recursive: true })) {
  const path = join(phone.profileDirectory, name);
  const bytes = lstatSync(path).isFile() ? readFileSync(path) : Buffer.alloc(0);
  if (!bytes.subarray(0, FILE_NAME.length + 2).includes(`${FILE_NAME}\0`)) continue;
  console.log(`${FAULT} in ${name}`);
  writeFileSync(path, faults[FAULT](bytes));
}
await phone.start();
const status = await applyTimeout(phone.getStatus(), 30);
const isSameUser = status?.user_id === phone.userId;
const hasPost =
  isSameUser && (await pollUntil(async () => (await phone.listTexts()).includes("sent"), 30));
await sleep(2000);
console.log(
  `the node runs: ${Boolean(status)}; same user: ${isSameUser}; has its post: ${hasPost}`,
);
console.log(`page: ${JSON.stringify((await phone.page.innerText("body")).slice(0, 150))}`);
console.log([...new Set(phone.consoleLines.map((line) => line.slice(0, 130)))].join("\n"));
await reportFailures("failed checks", Number(!isSameUser) + Number(!hasPost));
