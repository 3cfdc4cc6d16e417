import { readFile } from "node:fs/promises";
import {
  clickButton,
  createPicture,
  expect,
  followLinks,
  submitComposer,
  test,
} from "./fixtures.js";

/** @typedef {import("./fixtures.js").TestNode} TestNode */

/**
 * Draws a JPEG of 12 megapixels with the grain of a camera's sensor.
 * @param {import("./fixtures.js").Page} page
 */
async function createPhoto(page) {
  const url = await page.evaluate(() => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 4000, height: 3000 });
    const image = new ImageData(canvas.width, canvas.height);
    const getValue = (/** @type {number} */ index) =>
      110 + 80 * Math.sin(index / 3e6 + (index % 4)) + 24 * Math.random();
    image.data.set(image.data.map((_, index) => (index % 4 === 3 ? 255 : getValue(index))));
    canvas.getContext("2d")?.putImageData(image, 0, 0);
    return canvas.toDataURL("image/jpeg", 0.95);
  });
  return {
    name: "photo.jpg",
    mimeType: "image/jpeg",
    buffer: Buffer.from(url.split(",")[1], "base64"),
  };
}

/**
 * Waits until the pending writes of draft files are committed. Closing `page` would abort them.
 * @param {import("./fixtures.js").Page} page
 */
function waitForDraftWrites(page) {
  return page.evaluate(
    () =>
      new Promise((resolve) => {
        const opening = indexedDB.open("shardfeed.drafts");
        // A transaction starts after the earlier ones on its object store.
        opening.onsuccess = () => {
          opening.result.transaction("files").objectStore("files").count().onsuccess = () =>
            resolve(null);
        };
      }),
  );
}

/**
 * Starts an author and a follower that dials it. Without the author's relay, the follower would be asked
 * to keep each file half a second after its post.
 * @param {{startNode: (option: string) => Promise<TestNode>, startMember: (name: string, ...peers: TestNode[]) => Promise<TestNode>}} cluster
 */
async function startAuthorAndReader(cluster) {
  const relay = await cluster.startNode("--relay");
  const author = await cluster.startMember("Mei");
  await author.callApi("POST", "/v1/peers", { address: relay.endpoint.listen });
  await relay.waitForProfiles(author);
  const reader = await cluster.startMember("Lan", author);
  await reader.followUser(author);
  return { relay, author, reader };
}

test("a photo is resized, and its original travels only on request", { tag: "@chromium" }, async ({
  cluster,
}) => {
  const { author, reader } = await startAuthorAndReader(cluster);
  const [mei, lan] = [await cluster.openApp(author), await cluster.openApp(reader)];
  const photo = await createPhoto(mei);
  expect(photo.buffer.length).toBeGreaterThan(3e6);
  await mei.locator("input[type=file]").setInputFiles(photo);
  await mei.getByLabel("Also send the original").check();
  await clickButton(mei, "Post");
  await expect(lan.getByAltText("photo.jpg")).toHaveJSProperty("naturalWidth", 1440);
  await expect
    .poll(() => author.callApi("GET", "/v1/timeline"))
    .toMatchObject({ entries: [{ stored_elsewhere: true }] });
  /** @type {{peers: {bytes_received: number}[]}} */
  const { peers } = await reader.callApi("GET", "/v1/status");
  const receivedBytes = peers.reduce((sum, peer) => sum + peer.bytes_received, 0);
  expect(receivedBytes).toBeLessThan(photo.buffer.length / 10);

  await lan.getByAltText("photo.jpg").click();
  /** @param {import("@playwright/test").Locator} control */
  const download = async (control) =>
    readFile(await (await Promise.all([lan.waitForEvent("download"), control.click()]))[0].path());
  expect((await download(lan.getByRole("link", { name: "Save" }))).length).toBeLessThan(
    photo.buffer.length / 10,
  );
  expect(
    (await download(lan.getByRole("button", { name: "Save original" }))).length,
  ).toBeGreaterThan(3e6);
});

test("a voice note is recorded and played", { tag: "@chromium" }, async ({ cluster }) => {
  const meiNode = await cluster.startMember("Mei");
  const lanNode = await cluster.startMember("Lan", meiNode);
  const groupId = await meiNode.createGroup("Market", lanNode);
  const [mei, lan] = [await cluster.openApp(meiNode), await cluster.openApp(lanNode)];
  await mei.goto(`/#/groups/${groupId}`);
  await clickButton(mei, "Hold to talk");
  await expect(mei.getByRole("timer")).toContainText(/0:0[2-9]/);
  await clickButton(mei, "Done");
  await clickButton(mei, "Send");
  await followLinks(lan, "Chats", "[Voice note]");
  const [{ content }] = (await lanNode.callApi("GET", `/v1/entries?group_id=${groupId}`)).entries;
  expect(content.attachments[0].media_type).toMatch(/^audio\/(mp4|mpeg)$/);
  // The slider disappears at the end of the note, so the page watches it from before the start.
  await Promise.all([
    lan.waitForFunction(
      () =>
        Number(/** @type {HTMLInputElement} */ (document.querySelector("[type=range]"))?.value) >
        0.5,
    ),
    lan.getByRole("button", { name: /Voice note 0:/ }).click(),
  ]);
});

test("a voice note keeps its sound in a format that iOS 16.4 plays, also if the AAC encoder fails", async ({
  cluster,
}) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  const result = await page.evaluate(async (moduleUrl) => {
    const encodeTone = (/** @type {number} */ index) =>
      0.5 * Math.sin((2 * Math.PI * 440 * index) / 48_000);
    // The recorder fails with AAC, and otherwise yields one second of a tone as 32-bit PCM.
    const header = new Uint32Array([
      0x46464952, 192_036, 0x45564157, 0x20746d66, 16, 0x10003, 48_000, 192_000, 0x200004,
      0x61746164, 192_000,
    ]);
    const data = new Blob(
      [header, Float32Array.from({ length: 48_000 }, (_, index) => encodeTone(index))],
      { type: "audio/webm" },
    );
    class MockRecorder extends EventTarget {
      static isTypeSupported = () => true;
      /** @param {MediaStream} _stream @param {MediaRecorderOptions} options */
      constructor(_stream, { mimeType }) {
        super();
        this.start = () => mimeType && this.dispatchEvent(new Event("error"));
        this.stop = () => this.dispatchEvent(new BlobEvent("dataavailable", { data }));
      }
    }
    Object.assign(window, { MediaRecorder: MockRecorder });
    const { file } = await (await (await import(moduleUrl)).startRecording())();
    const audio = await new OfflineAudioContext(1, 1, 8000).decodeAudioData(
      await file.arrayBuffer(),
    );
    // The encoder delays the sound, so the best of all phases counts.
    const samples = audio.getChannelData(0).slice(1500, 7500);
    const measureError = (/** @type {number} */ phase) =>
      Math.max(...samples.map((sample, index) => Math.abs(sample - encodeTone(6 * index + phase))));
    const errors = Array.from({ length: 440 }, (_, index) => measureError(index / 4));
    return { type: file.type, size: file.size, maxError: Math.min(...errors) };
  }, "/app/js/voice.js");
  expect(result.type).toBe("audio/mpeg");
  expect(result.size).toBeLessThan(3600);
  expect(result.maxError).toBeLessThan(0.05);
});

test("a recording has a player under each type that browsers report for it", async ({
  cluster,
}) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  // Firefox sometimes denies AAC on a loaded machine.
  await page.evaluate(() => {
    const { canPlayType } = HTMLMediaElement.prototype;
    HTMLMediaElement.prototype.canPlayType = function (type) {
      return /aac|mp4|m4a|adts/.test(type) ? "" : canPlayType.call(this, type);
    };
  });
  const types = [
    "audio/x-m4a",
    "audio/aac",
    "audio/vnd.dlna.adts",
    "audio/flac",
    "audio/x-flac",
    "audio/x-wav",
    "audio/mp3",
  ];
  const files = types.map((mimeType) => ({
    name: "录音",
    mimeType,
    buffer: Buffer.from(mimeType),
  }));
  await submitComposer(page, "Meeting", files);
  const buttons = page.locator("article button.attachment");
  await expect(buttons).toHaveText(types.map(() => "录音"));
});

test("a picture appears as soon as its holder is back", async ({ cluster }) => {
  const { relay, author, reader } = await startAuthorAndReader(cluster);
  const mei = await cluster.openApp(author);
  await submitComposer(mei, "Hills", [await createPicture(mei)]);
  await reader.waitForEntries("purpose=posts", 1);
  await author.stop();
  await relay.stop();
  const lan = await cluster.openApp(reader);
  // With timers stopped, only the event of the new link can start the next attempt.
  await lan.addInitScript(() => {
    const setShortTimeout = window.setTimeout;
    Object.assign(window, {
      setTimeout: (/** @type {() => void} */ task, delayMs = 0) =>
        delayMs < 5000 && setShortTimeout(task, delayMs),
    });
  });
  await lan.reload();
  await expect(lan.getByText("Waiting for a device that has this picture")).toBeVisible();
  await author.start();
  await expect(lan.getByAltText("hills.png")).toHaveJSProperty("naturalWidth", 720);
});

test("seven tabs and five slow downloads leave posting possible", { tag: "@chromium" }, async ({
  cluster,
}) => {
  const author = await cluster.startNode("--max-upload-kbit-s=200");
  const reader = await cluster.startMember("Lan", author);
  await reader.followUser(author);
  const attachments = [];
  for (let index = 0; index < 5; index++) {
    const blob = await author.callApi("POST", "/v1/blobs", { filler: String(index).repeat(20e6) });
    attachments.push({ ...blob, name: `file-${index}.bin` });
  }
  await author.publishEntry("posts", { text: "Files", attachments });
  const page = await cluster.openApp(reader);
  const tabs = await Promise.all(Array.from({ length: 6 }, () => page.context().newPage()));
  for (const tab of tabs) await tab.goto("/");
  for (const { name } of attachments) await page.getByRole("button", { name }).click();
  await expect(page.getByRole("progressbar")).toHaveCount(5);
  await expect(page.getByRole("progressbar").first()).toHaveAttribute("value", /^0\.\d/);

  await submitComposer(page, "Still posting");
  await expect(tabs[5].locator("article .text").first()).toHaveText("Still posting");
  await page.getByRole("button", { name: "Cancel" }).first().click();
  await expect(page.getByRole("progressbar")).toHaveCount(4);
  await page.close();
  await reader.publishEntry("posts", { text: "After the first tab closed" });
  await expect(tabs[5].locator("article .text").first()).toHaveText("After the first tab closed");
});

test("a cancelled download rejects and logs no error", async ({ cluster }) => {
  const author = await cluster.startNode("--max-upload-kbit-s=2000");
  const reader = await cluster.startMember("Lan", author);
  await reader.followUser(author);
  const blob = await author.callApi("POST", "/v1/blobs", { filler: "0".repeat(20e6) });
  await author.publishEntry("posts", { attachments: [{ ...blob, name: "file.bin" }] });
  await reader.waitForEntries("purpose=posts", 1);
  const page = await cluster.openApp(reader);
  const outcome = await page.evaluate(
    async ({ moduleUrl, path }) => {
      const controller = new AbortController();
      const options = { signal: controller.signal, handleProgress: () => controller.abort() };
      return (await import(moduleUrl)).downloadFile(path, options).catch(String);
    },
    { moduleUrl: "/app/js/api.js", path: `/v1/blobs/${blob.blob_id}?author=${author.userId}` },
  );
  expect(outcome).toMatch(/^AbortError/);
  // The fixture checks the page's errors, of which Firefox reports this kind a task later.
  await submitComposer(page, "Still posting");
});

test("a draft outlives its screen and the page, and is sent once without a removed file", async ({
  cluster,
}) => {
  const node = await cluster.startMember("Mei");
  const firstPage = await cluster.openApp(node);
  const picture = await createPicture(firstPage);
  await firstPage.getByRole("textbox").fill("A draft");
  await firstPage
    .locator("input[type=file]")
    .setInputFiles([{ ...picture, name: "removed.png" }, picture]);
  await followLinks(firstPage, "Chats", "Timeline");
  await expect(firstPage.locator(".chosen bdi")).toHaveCount(2);
  await waitForDraftWrites(firstPage);
  const page = await firstPage.context().newPage();
  await firstPage.close();
  await page.goto("/");
  await expect(page.getByRole("textbox")).toHaveValue("A draft");
  await expect(page.locator(".chosen bdi")).toHaveText(["removed.png", "hills.png"]);

  /** @type {import("@playwright/test").Route[]} */
  const uploads = [];
  await page.route("**/v1/blobs?*", (route) => uploads.push(route));
  await clickButton(page, "Post");
  await expect.poll(() => uploads.length).toBe(1);
  await page.getByRole("button", { name: "Remove" }).first().click();
  await expect.poll(() => uploads.length).toBe(2);
  await followLinks(page, "Chats");
  await uploads[1].continue();
  await expect.poll(() => uploads.length).toBe(3);
  await uploads[2].continue();
  await node.waitForEntries("purpose=posts", 1);
  await followLinks(page, "Timeline");
  await expect(page.getByRole("textbox")).toHaveValue("");
  const [{ content }] = (await node.callApi("GET", "/v1/timeline")).entries;
  expect(content).toMatchObject({
    text: "A draft",
    attachments: [{ name: "hills.png" }, { name: "preview.jpg", is_preview: true }],
  });
});

test("the preview of a photo that was never on the screen opens offline after “Up to date”", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const author = await cluster.startMember("Mei", relay);
  const reader = await cluster.startMember("Lan", relay);
  const groupId = await author.createGroup("Market", reader);
  await author.callApi("POST", `/v1/groups/${groupId}/mirrors`, { user_id: relay.userId });
  await author.publishTexts({ group_id: groupId }, ["Hello"]);
  await reader.waitForEntries(`group_id=${groupId}`, 1);
  await reader.callApi("DELETE", `/v1/unread/${groupId}`);
  const mei = await cluster.openApp(author);
  await mei.goto(`/#/groups/${groupId}`);
  await submitComposer(mei, "Hills", [await createPhoto(mei)]);
  await reader.waitForEntries(`group_id=${groupId}`, 2);
  const lan = await cluster.openApp(reader);
  await expect(lan.getByRole("banner")).toContainText("Up to date");
  await Promise.all([author.stop(), relay.stop()]);
  const { daily_bytes_used } = await reader.callApi("GET", "/v1/prefetch");
  expect(daily_bytes_used).toBeLessThan(6000);
  await followLinks(lan, "Chats", "Market");
  await expect(lan.locator("img.small-version")).toHaveJSProperty("naturalWidth", 160);
  await expect(lan.locator(".picture, .attachment")).toHaveCount(1);
});

test("a long screenshot keeps its width, and an animation its frames", async ({ cluster }) => {
  const node = await cluster.startMember("Mei");
  const page = await cluster.openApp(node);
  const screenshot = { ...(await createPicture(page, 1080, 9600)), name: "screenshot.png" };
  // Two frames of 1 x 1 pixel.
  const frame =
    "414e4d4626000000000000000000000000000000640000005650384c0d0000002f00000010071011118888fe0700";
  const header =
    "524946468000000057454250565038580a00000012000000000000000000414e494d06000000ffffffff0000";
  const buffer = Buffer.from(header + frame + frame, "hex");
  await submitComposer(page, "Pictures", [
    screenshot,
    { name: "sticker.webp", mimeType: "image/webp", buffer },
  ]);
  await expect(page.getByAltText("screenshot")).toHaveJSProperty("naturalWidth", 1080);
  await expect(page.getByAltText("sticker")).toHaveJSProperty("naturalWidth", 1);
  const [{ content }] = (await node.callApi("GET", "/v1/timeline")).entries;
  expect(content.attachments.at(-1)).toMatchObject({
    media_type: "image/webp",
    size: buffer.length,
    width: 1,
  });
});

test("a file that no relay keeps has a warning, and unplayable audio a download", {
  tag: "@chromium",
}, async ({ cluster }) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  await page
    .locator("input[type=file]")
    .setInputFiles({ name: "video.mp4", mimeType: "video/mp4", buffer: Buffer.alloc(9e6) });
  await expect(page.locator(".composer .notice")).toContainText(
    "video.mp4 is larger than the 8.4 MB",
  );
  await clickButton(page, "Remove");
  await submitComposer(page, "Listen", [
    { name: "voice.webm", mimeType: "audio/webm", buffer: Buffer.from("another codec") },
  ]);
  await page.getByRole("button", { name: "voice.webm" }).click();
  await expect(page.getByText("cannot play this recording")).toBeVisible();
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "voice.webm" }).click(),
  ]);
  expect(await readFile(await download.path(), "utf8")).toBe("another codec");
});

test("a video loses its location, and a file that cannot is sent only after asking", {
  tag: "@chromium",
}, async ({ cluster }) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  const location = "+27.1234+100.5000/";
  const media = `\0\x20\0\x08mdat${"v".repeat(2 << 20)}`;
  const video = Buffer.from(`${media}\0\0\0\x22moov\0\0\0\x1audta${location}`);
  await page.locator(".composer textarea").fill("Terraces");
  await page.locator("input[type=file]").setInputFiles([
    { name: "clip.mov", mimeType: "application/octet-stream", buffer: video },
    { name: "photo.dng", mimeType: "image/x-adobe-dng", buffer: Buffer.from(`II*\0${location}`) },
  ]);
  await page.locator(".composer button.primary").click();
  const dialog = page.getByRole("dialog");
  await expect(dialog).toContainText("photo.dng may contain the location");
  await dialog.getByRole("button", { name: "Cancel" }).click();
  await expect(page.locator(".composer textarea")).toHaveValue("Terraces");
  await page.locator(".composer button.primary").click();
  await dialog.getByRole("button", { name: "Send unchanged" }).click();
  for (const name of ["clip.mov", "photo.dng"]) {
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      page.getByRole("button", { name }).click(),
    ]);
    const content = await readFile(await download.path());
    expect([content.includes(location), content.includes(media)]).toEqual([
      name === "photo.dng",
      name === "clip.mov",
    ]);
  }
});
