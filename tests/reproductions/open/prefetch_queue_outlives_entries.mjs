/**
 * Steps: a browser device on a link of 256 kbit/s follows an author, who posts 20 voice notes of 200 kB. The device is
 * closed while it says "Files to fetch", and the author deletes the post. The app is opened on a fast link, receives
 * the deletion, and is opened once more. With --control the post is not deleted.
 *
 * Expected: WEB2. No entry names a missing file, so the label becomes "Up to date" within 60 s.
 * Got: it says "Files to fetch" and searches 7 s for each deleted file, at every start.
 * Cause: crates/shardfeed-cli/web/static/js/prefetch.js, downloadFiles. Only a successful download removes a file from
 * the saved queue, and nothing checks that an entry still names it.
 */

import { randomBytes } from "node:crypto";
import {
  Browser,
  IS_CONTROL,
  Node,
  pollUntil,
  reportFailures,
  sleep,
  startShapedProxy,
  waitUntil,
} from "../browser_driver.mjs";

const relay = await Node.createRelay("relay");
const proxy = await startShapedProxy(relay);
const author = await Node.create("author", ["--peer", relay.address]);
const phone = await Browser.create("phone", proxy.appUrl);
const getLabel = () => phone.page.locator("header .tag").innerText();
await phone.call("PUT", `/v1/follows/${author.userId}`, {});
await waitUntil(() => phone.isSynced(), "the device syncs");
proxy.rateKbitPerSecond = 256;

const attachments = [];
for (let index = 0; index < 20; index++) {
  const file = await author.call("POST", "/v1/blobs", randomBytes(200_000).fill("A", 0, 64));
  attachments.push({ ...file, name: "voice.ogg", media_type: "audio/ogg" });
}
const post = await author.call("POST", "/v1/entries", {
  purpose: "posts",
  content: { text: "notes", attachments },
});
await waitUntil(
  async () => (await getLabel()).startsWith("Files to fetch"),
  "the files are queued",
);
await phone.stop();

if (!IS_CONTROL) await author.call("DELETE", `/v1/entries/${post.entry_id}`);
await sleep(3000);
proxy.rateKbitPerSecond = Infinity;
await phone.start();
await waitUntil(
  async () => IS_CONTROL || (await phone.listTexts()).length === 0,
  "the deletion arrives",
);
await sleep(10_000);
await phone.loadApp();
await sleep(2000);
console.log(`label after the second start: ${await getLabel()}`);
const isUpToDate = await pollUntil(async () => (await getLabel()) === "Up to date", 60);
console.log(`last label: ${await getLabel()}`);
await reportFailures("wrong labels", Number(!isUpToDate));
