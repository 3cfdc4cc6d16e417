/**
 * Steps: a browser device writes 20 posts, which its relay stores, and 5 more while the relay is down. While Chromium is
 * closed, one byte of the 11th post changes. The app is opened next to the relay. --control changes no byte.
 *
 * Expected (DUR3, WEB5, OPS9; docs/browser.md: "rebuilt from what still verifies, and peers supply the rest"): the 5 intact
 * posts are listed again, and reach the relay.
 * Got: the relay supplies the damaged post, but the 5 intact posts are neither listed nor in any file of the profile, and
 * the app shows no notice. 2 of 2 runs. At fc745e9 the device answered no call, but kept their bytes.
 * Cause (by reading): the salvage skips the entries after a damaged one, and `open_store` in
 * crates/shardfeed-web/src/store_files.rs then removes damaged.sqlite, which has their only copy.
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
  waitUntil,
} from "../browser_driver.mjs";

const relay = await Node.createRelay("relay");
const phone = await Browser.create("phone", relay.appUrl);
const listPaths = () =>
  readdirSync(phone.profileDirectory, { recursive: true })
    .map((name) => join(phone.profileDirectory, name))
    .filter((path) => lstatSync(path).isFile());

for (let index = 0; index < 20; index++)
  await phone.publishUncompressed(`replicated post ${index}`);
await waitUntil(async () => (await relay.listTexts()).length === 20, "the relay stores the posts");
await relay.stop();
const offlineTexts = Array.from({ length: 5 }, (_, index) => `offline post ${index}`);
for (const text of offlineTexts) await phone.publish(text);
// These writes cause a checkpoint, which moves the posts from the WAL to the database file.
for (let index = 0; index < 100; index++)
  await phone.publish("x".repeat(100_000), { purpose: "data" });
await phone.stop();

for (const path of IS_CONTROL ? [] : listPaths()) {
  const bytes = readFileSync(path);
  const index = bytes.indexOf("replicated post 10");
  if (index >= 0) writeFileSync(path, bytes.fill("R", index, index + 1));
}
await relay.start();
await phone.start();
await pollUntil(async () => (await phone.listTexts()).length === 25, 65);
await pollUntil(async () => (await relay.listTexts()).length === 25, 65);
const listedTexts = await applyTimeout(
  phone.listTexts().catch(() => []),
  5,
  [],
);
console.log(`listed posts, of 25: ${listedTexts.length}`);
console.log("notices:", await phone.page.locator(".notice, .toast, [role=alert]").allInnerTexts());
await phone.stop();
const relayTexts = await relay.listTexts();
const isLost = (text) => !listedTexts.includes(text) || !relayTexts.includes(text);
await reportFailures(
  "intact posts that the device or its relay does not list, of 5",
  offlineTexts.filter(isLost).length,
);
