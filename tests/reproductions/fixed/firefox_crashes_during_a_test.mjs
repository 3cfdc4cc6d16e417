/**
 * Steps: a browser device in Firefox follows a user, and its page is hidden for a navigation. The script postpones the
 * termination of the worker, which stretches the moment before it. The user then posts.
 *
 * Expected: the worker makes no further call on a file, so no file of the profile has the post. Firefox can crash when it
 * terminates a worker during such a call. The next page lists the post.
 * Got: the worker kept running until it was terminated, and stored the post.
 */

import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

const TEXT = "Vb6Qe2Hs9Ky4Mn";
const relay = await driver.Node.createRelay("relay");
const author = await driver.Node.create("author", ["--peer", relay.address]);
const phone = await driver.createFirefoxDevice(relay.appUrl, join(driver.SCRATCH, "profile"), {
  "dom.storageManager.prompt.testing.allow": true,
});
const waitForText = (node, text) =>
  driver.waitUntil(async () => (await node.listTexts()).includes(text), `${text} arrives`);
await phone.call("PUT", `/v1/follows/${author.userId}`, {});
await author.publish("first");
await waitForText(phone, "first");
await phone.page.evaluate(() => {
  const { terminate } = Worker.prototype;
  Worker.prototype.terminate = function () {
    globalThis.terminateWorker = () => terminate.call(this);
  };
  dispatchEvent(new Event("pagehide"));
});
await driver.sleep(5000);
await author.publishUncompressed(TEXT);
await waitForText(relay, TEXT);
await driver.sleep(5000);
const paths = driver.listFilesWithText(join(phone.profileDirectory, "storage"), TEXT);
await phone.page.evaluate(() => globalThis.terminateWorker());
await phone.loadApp();
await waitForText(phone, TEXT);
await driver.applyTimeout(phone.stop(), 10);
await driver.reportFailures("files that the worker wrote after the page was hidden", paths.length);
