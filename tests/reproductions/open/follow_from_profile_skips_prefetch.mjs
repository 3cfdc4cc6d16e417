/**
 * Steps: an author has posted 3 voice notes. A browser device opens the author's follow link, waits until the profile
 * shows the posts, and presses Follow. Once the app says "Up to date" and 20 s have passed, the relay goes away. With
 * --control the device follows the author without opening the profile.
 *
 * Expected: WEB9. The 3 voice notes are among the newest 200 files, so they open offline.
 * Got: none was fetched, and none is ever queued.
 * Cause: crates/shardfeed-cli/web/static/js/prefetch.js, scanEntries. The profile screen fetches the posts before the
 * follow, the scan skips them because their author is not followed, and its cursor never goes back.
 */

import { randomBytes } from "node:crypto";
import { Browser, IS_CONTROL, Node, reportFailures, sleep, waitUntil } from "../browser_driver.mjs";

const relay = await Node.createRelay("relay");
const author = await Node.create("author", ["--peer", relay.address]);
await author.call("POST", "/v1/entries", { purpose: "profile", content: { name: "author" } });
const blobIds = [];
for (let index = 0; index < 3; index++) {
  const file = await author.call("POST", "/v1/blobs", randomBytes(5000).fill("A", 0, 64));
  const attachments = [{ ...file, name: "voice.ogg", media_type: "audio/ogg" }];
  await author.call("POST", "/v1/entries", {
    purpose: "posts",
    content: { text: `note ${index}`, attachments },
  });
  blobIds.push(file.blob_id);
}
await waitUntil(async () => (await relay.listTexts()).length === 3, "the relay has the posts");

const phone = await Browser.create("phone", relay.appUrl);
if (IS_CONTROL) {
  await phone.call("PUT", `/v1/follows/${author.userId}`, {});
} else {
  await phone.loadApp(`#/users/${author.userId}`);
  await phone.page.getByText("note 0").waitFor();
  await sleep(3000);
  await phone.page.getByRole("button", { name: "Follow", exact: true }).click();
}
await sleep(20_000);
await phone.page.getByText("Up to date").waitFor();
await relay.stop();

const responses = await Promise.all(
  blobIds.map((blobId) => phone.sendRequest("GET", `/v1/blobs/${blobId}`)),
);
await reportFailures(
  "voice notes that do not open offline",
  responses.filter(({ status }) => status !== 200).length,
);
