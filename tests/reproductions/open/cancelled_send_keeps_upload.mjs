/**
 * Steps: in the app, the user attaches a file of 30 MB and a TIFF scan to a post and presses Post. The app asks whether
 * to send the scan with its metadata. The user cancels, removes both files from the draft and opens the app again. With
 * --control the user removes the files without pressing Post.
 *
 * Expected: FIL3. No entry names the 30 MB file, so it is deleted and no other user can fetch it.
 * Got: it stays in the store, no screen can delete it, and a stranger who knows its id downloads it from the device.
 * Cause: crates/shardfeed-cli/web/static/js/drafts.js, Draft.send, forgets the finished uploads of an attempt that ends
 * without an entry, and the node never collects an upload that no entry has named (app/attachments/release.rs).
 */

import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

const FILE_BYTES = 30e6;
const [filePath, scanPath] = [
  driver.createRandomFile("accounts.bin", FILE_BYTES),
  join(driver.SCRATCH, "scan.tiff"),
];
writeFileSync(scanPath, Buffer.concat([Buffer.from("49492a0008000000", "hex"), randomBytes(5000)]));
const isolatedNode = await driver.Node.create("isolated");
const { blob_id } = await isolatedNode.call("POST", "/v1/blobs", readFileSync(filePath));
const relay = await driver.Node.createRelay("relay");
const stranger = await driver.Node.create("stranger", ["--peer", relay.address]);
const phone = await driver.Browser.create("phone", relay.appUrl);
const { page } = phone;

await page.locator(".composer input[type=file]").setInputFiles([filePath, scanPath]);
if (!driver.IS_CONTROL) {
  await page.locator(".composer button.primary").click();
  await page.locator("dialog").getByRole("button", { name: "Cancel" }).click();
}
for (let index = 0; index < 2; index++)
  await page.locator(".composer .chosen button").first().click();
await driver.sleep(3000);
await phone.loadApp();

const getUsedBytes = async () => (await phone.call("GET", "/v1/storage")).used_bytes;
const isDeleted = await driver.pollUntil(async () => (await getUsedBytes()) < FILE_BYTES, 30);
const { status } = await stranger.sendRequest("GET", `/v1/blobs/${blob_id}?author=${phone.userId}`);
console.log(`used_bytes: ${await getUsedBytes()}; status of the stranger's download: ${status}`);
await driver.reportFailures("failed checks", Number(!isDeleted) + Number(status === 200));
