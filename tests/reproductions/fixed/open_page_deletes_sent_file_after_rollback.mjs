/**
 * Steps: a computer's node is upgraded from 0.3.0, and its user opens the app. The node is rolled back from
 * upgrade-backup-3, on the same API port, while the page stays open. The user then posts a file from that page, with no
 * peer in reach. With --control the page is reloaded first. The script needs $SHARDFEED_BINARY_0_3_0.
 *
 * Expected: DUR3, FIL2 and OPS11. The confirmed post's file is readable.
 */

import { execFileSync } from "node:child_process";
import { readFileSync, renameSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

const { chromium } = createRequire(join(process.cwd(), "package.json"))("playwright-core");
const earlierBinary = process.env.SHARDFEED_BINARY_0_3_0;
const node = await driver.Node.create("computer", [], earlierBinary);
await node.call("POST", "/v1/entries", { purpose: "profile", content: { name: "Mei" } });
await node.stop();
// The driver gives each start another API port. A user's node has a fixed one, which this proxy stands for.
const fixedPort = await driver.startShapedProxy({
  get appUrl() {
    return node.api.url;
  },
});
node.binary = driver.BINARY;
await node.start();
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
});
const page = await browser.newPage({ locale: "en-GB" });
await page.goto(`${fixedPort.appUrl}/#token=${node.api.token}`);
await page.locator(".composer").waitFor();

await node.stop();
renameSync(node.directory, `${node.directory}.new`);
execFileSync("cp", ["-a", `${node.directory}.new/upgrade-backup-3`, node.directory]);
node.binary = earlierBinary;
await node.start();
await driver.sleep(3000);
if (driver.IS_CONTROL) await page.reload();

const filePath = driver.createRandomFile("harvest.bin", 200_000);
const errorText = await driver.sendDraft(page, "harvest", filePath);
if (errorText) throw new Error(`the send failed: ${errorText}`);
await driver.sleep(2000);
const [{ content }] = await node.listEntries();
const { status, bytes } = await node.sendRequest(
  "GET",
  `/v1/blobs/${content.attachments[0].blob_id}`,
);
console.log(`the post is saved; GET of its file returned status ${status}`);
await browser.close();
await driver.reportFailures("lost files", Number(!bytes.equals(readFileSync(filePath))));
