/** Drafts, recordings and uploads whose send does not complete normally. */

import { clickButton, expect, followLinks, submitComposer, test } from "./fixtures.js";

/** A TIFF, whose metadata the node cannot remove. */
const SCAN = {
  name: "scan.tiff",
  mimeType: "application/octet-stream",
  buffer: Buffer.concat([Buffer.from("49492a0008000000", "hex"), Buffer.alloc(5000)]),
};

/** @param {string} name */
function createFile(name, byteCount = 100) {
  return { name, mimeType: "text/plain", buffer: Buffer.alloc(byteCount, name) };
}

test("a cancelled send deletes its uploads, except those that an entry names", async ({
  cluster,
}) => {
  const node = await cluster.startMember("Mei");
  const page = await cluster.openApp(node);
  const [sent, unsent] = [createFile("sent", 4e6), createFile("unsent", 8e6)];
  const countMegabytes = async () =>
    Math.floor((await node.callApi("GET", "/v1/storage")).used_bytes / 1e6);
  await submitComposer(page, "First", [sent]);
  await page.locator(".composer input[type=file]").setInputFiles([sent, unsent, SCAN]);
  await clickButton(page, "Post");
  await expect.poll(countMegabytes).toBe(12);
  await clickButton(page.locator("dialog"), "Cancel");
  await expect.poll(countMegabytes).toBe(4);
});

test("a reply outlives the deletion of its post", async ({ cluster }) => {
  const node = await cluster.startMember("Mei");
  const { entry_id } = await node.publishEntry("posts", { text: "Question" });
  const page = await cluster.openApp(node);
  await followLinks(page, "Replies");
  await page.getByLabel("Write a reply").fill("A long answer");
  await node.callApi("DELETE", `/v1/entries/${entry_id}`);
  await expect(page.getByText("This post was deleted")).toBeVisible();
  await expect(page.getByRole("textbox")).toHaveValue("A long answer");
  await page.reload();
  await clickButton(page, "Reply");
  await node.waitForEntries("purpose=posts", 1);
});

test("a draft with 20 files refuses a voice note before it is recorded", {
  tag: "@chromium",
}, async ({ cluster }) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  const files = Array.from({ length: 20 }, (_, index) => createFile(`file ${index}`));
  await page.locator(".composer input[type=file]").setInputFiles(files);
  await clickButton(page, "Record a voice note");
  await expect(page.locator(".toast")).toContainText("at most 20 files");
  await expect(page.getByRole("timer")).toHaveCount(0);
});

test("leaving the screen during the microphone prompt records nothing", {
  tag: "@chromium",
}, async ({ cluster }) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  const prompt = await page.evaluateHandle(async () => {
    const stream = await navigator.mediaDevices.getUserMedia({ audio: true });
    const prompt = { stream, grantAccess: () => {} };
    navigator.mediaDevices.getUserMedia = () =>
      new Promise((resolve) => {
        prompt.grantAccess = () => resolve(stream);
      });
    return prompt;
  });
  await clickButton(page, "Record a voice note");
  await followLinks(page, "Settings");
  await expect(page.getByRole("heading", { name: "Settings" })).toBeVisible();
  await prompt.evaluate(({ grantAccess }) => grantAccess());
  await expect.poll(() => prompt.evaluate(({ stream }) => stream.active)).toBe(false);
});
