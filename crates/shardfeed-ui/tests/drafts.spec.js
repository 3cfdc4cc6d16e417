/** Drafts, recordings and uploads whose send does not complete normally. */

import {
  clickButton,
  expect,
  followLinks,
  submitComposer,
  submitDialog,
  test,
} from "./fixtures.js";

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

/**
 * Waits for the composer, and then keeps every further access of `page` to IndexedDB from starting.
 * @param {import("@playwright/test").Page} page
 */
function stallIndexedDb(page) {
  return page.getByRole("textbox").evaluate(() => {
    indexedDB.open = () => /** @type {any} */ (new EventTarget());
  });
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

test("a draft outlives the merge of two direct chats, and is deleted with the chat", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const nodes = [await cluster.startMember("Mei", relay), await cluster.startMember("Lan", relay)];
  await relay.stop();
  const pages = await Promise.all(nodes.map((node) => cluster.openApp(node)));
  for (const [index, page] of pages.entries()) {
    await page.goto(`/#/users/${nodes[1 - index].userId}`);
    await clickButton(page, "Message");
    await submitComposer(page, `First from ${index}`);
    await page.getByRole("textbox").fill("Unsent");
    await page.locator(".composer input[type=file]").setInputFiles(createFile("plan"));
  }
  await relay.start();
  for (const page of pages) await expect(page.getByRole("article")).toHaveCount(2);
  for (const page of pages) {
    await followLinks(page, "Chats");
    await expect(page.locator(".item")).toHaveCount(1);
    await followLinks(page, "Unsent");
    await page.reload();
    await expect(page.getByRole("textbox")).toHaveValue("Unsent");
    await expect(page.locator(".chosen")).toContainText("plan");
  }

  const [mei] = pages;
  await followLinks(mei, "Members");
  await submitDialog(mei, "Delete chat");
  await mei.goto(`/#/users/${nodes[1].userId}`);
  await clickButton(mei, "Message");
  await expect(mei.getByRole("textbox")).toHaveValue("");
  await expect(mei.locator(".chosen")).toHaveCount(0);
});

test("a direct chat shows the draft that 0.3.0 saved under its group id", async ({ cluster }) => {
  const [mei, lan] = [await cluster.startMember("Mei"), await cluster.startMember("Lan")];
  const { group_id } = await mei.callApi("POST", "/v1/groups/direct", { user_id: lan.userId });
  const page = await cluster.openApp(mei);
  const key = `shardfeed.draft.${mei.userId}.${group_id}`;
  await page.evaluate((key) => localStorage.setItem(key, "Unsent"), key);
  await page.reload();
  await followLinks(page, "Chats", "Unsent");
  await expect(page.getByRole("textbox")).toHaveValue("Unsent");
});

for (const origin of ["another tab", "the API"]) {
  test(`an account that ${origin} erases leaves no draft in an open tab`, async ({ cluster }) => {
    const node = await cluster.startMember("Mei");
    await node.publishEntry("posts", { text: "Old post" });
    const page = await cluster.openApp(node);
    await page.getByRole("textbox").fill("Private");
    await page.locator(".composer input[type=file]").setInputFiles(createFile("private"));
    await expect(page.getByText("Old post")).toBeVisible();
    const phrase = `${"abandon ".repeat(11)}about`;
    if (origin === "the API") {
      await node.callApi("POST", "/v1/devices/join", { phrase, discard: true });
    } else {
      const otherPage = await page.context().newPage();
      await otherPage.goto("/#/devices");
      await clickButton(otherPage, "Use another account");
      await otherPage.getByLabel("Link code or recovery phrase").fill(phrase);
      await clickButton(otherPage, "Continue");
      await clickButton(otherPage, "Erase and continue");
    }
    await expect(page.getByText("Old post")).toBeHidden();
    await expect(page.locator(".chosen")).toHaveCount(0);
    await clickButton(page, "Not now");
    await expect(page.getByRole("textbox")).toHaveValue("");
    await expect(page.locator(".chosen")).toHaveCount(0);
    expect(await page.evaluate(() => Object.values(localStorage))).not.toContain("Private");
  });
}

test("a draft that IndexedDB refuses outlives the page, encrypted under a key that is then replaced", async ({
  cluster,
}) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  const readLocalStorage = () => page.evaluate(() => JSON.stringify(localStorage));
  await expect(page.getByRole("textbox")).toBeVisible();
  await page.evaluate(() => {
    IDBObjectStore.prototype.put = () => {
      throw new DOMException("the disk is full", "QuotaExceededError");
    };
  });
  await page.getByRole("textbox").fill("Private");
  await expect.poll(readLocalStorage).toContain("ciphertext");
  const snapshot = await readLocalStorage();
  expect(snapshot).not.toContain("Private");
  await page.reload();
  await expect(page.getByRole("textbox")).toHaveValue("Private");
  expect(await readLocalStorage()).not.toContain("ciphertext");

  // Without the newer record, only the key decides whether the remnant is readable.
  await page.evaluate(async (snapshot) => {
    const moduleUrl = "/app/js/draft-store.js";
    const { accessDraftStore, getDraftKey } = await import(moduleUrl);
    await accessDraftStore((/** @type {IDBObjectStore} */ store) =>
      store.delete(getDraftKey("posts.state")),
    );
    Object.assign(localStorage, JSON.parse(snapshot));
  }, snapshot);
  await page.reload();
  await expect(page.getByRole("textbox")).toHaveValue("");
});

test("tabs share a draft, which outlives a page that closes before IndexedDB has it", async ({
  cluster,
}) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  const otherPage = await page.context().newPage();
  await otherPage.goto("/");
  await otherPage.getByRole("textbox").fill("Shared");
  await expect(page.getByRole("textbox")).toHaveValue("Shared");
  await otherPage.close();
  await page.getByRole("textbox").evaluate((/** @type {HTMLTextAreaElement} */ textArea) => {
    // The write to IndexedDB never starts.
    indexedDB.open = () => /** @type {any} */ (new EventTarget());
    textArea.value = "Last words";
    textArea.dispatchEvent(new Event("input"));
  });
  await page.reload();
  await expect(page.getByRole("textbox")).toHaveValue("Last words");
});

test("a draft outlives a page that has missed another tab's replacement of the key", async ({
  cluster,
}) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  const otherPage = await page.context().newPage();
  await otherPage.goto("/");
  for (const tab of [page, otherPage]) await stallIndexedDb(tab);
  await otherPage.getByRole("textbox").fill("Shared");
  // The new page moves the backup to IndexedDB and replaces the key before it renders.
  await otherPage.reload();
  for (const tab of [page, otherPage]) await expect(tab.getByRole("textbox")).toHaveValue("Shared");
  await otherPage.close();
  await page.getByRole("textbox").fill("Last words");
  await page.reload();
  await expect(page.getByRole("textbox")).toHaveValue("Last words");
});

test("a tab that closes later does not overwrite the backup of a newer draft", async ({
  cluster,
}) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  const otherPage = await page.context().newPage();
  await otherPage.goto("/");
  for (const tab of [page, otherPage]) await stallIndexedDb(tab);
  await otherPage.getByRole("textbox").fill("Shared");
  await expect(page.getByRole("textbox")).toHaveValue("Shared");
  // A suspended tab receives no messages.
  await page.evaluate(() => void Object.assign(BroadcastChannel.prototype, { postMessage() {} }));
  await page.getByRole("textbox").fill("Last words");
  await page.goto("about:blank");
  await otherPage.reload();
  await expect(otherPage.getByRole("textbox")).toHaveValue("Last words");
});
