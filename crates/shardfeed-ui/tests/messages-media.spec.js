/** Grids, the gallery, video, search and the space of a chat, in Chinese on a narrow phone. */

import { assertNoOverflow, createChat, findMessage, saveScreenshot } from "./chat-fixtures.js";
import {
  clickButton,
  completeDialog,
  createPicture,
  createTexts,
  expect,
  followLinks,
  submitComposer,
  test,
} from "./fixtures.js";

/** @typedef {import("@playwright/test").Page} Page */

/** Records a short WebM file of a canvas. @param {Page} page */
async function createVideo(page) {
  const bytes = await page.evaluate(async () => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 160, height: 90 });
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    const recorder = new MediaRecorder(canvas.captureStream(), {
      mimeType: "video/webm;codecs=vp8",
    });
    /** @type {Blob[]} */
    const chunks = [];
    recorder.addEventListener("dataavailable", ({ data }) => data.size > 0 && chunks.push(data));
    recorder.start(100);
    for (let frame = 0; chunks.length < 5; frame++) {
      context.fillStyle = `hsl(${frame * 10} 40% 50%)`;
      context.fillRect(0, 0, 160, 90);
      await new Promise((resolve) => setTimeout(resolve, 40));
    }
    await new Promise((resolve) => {
      recorder.addEventListener("stop", resolve);
      recorder.stop();
    });
    return [...new Uint8Array(await new Blob(chunks).arrayBuffer())];
  });
  return { name: "茶园.webm", mimeType: "video/webm", buffer: Buffer.from(bytes) };
}

test("photos form a grid, and the gallery leads back to their message", async ({ cluster }) => {
  const { admin, member, group_id, openChat } = await createChat(cluster);
  const [mei, lan] = [await openChat(admin), await openChat(member)];
  const pictures = await Promise.all(
    [700, 701, 702, 703, 704].map((width) => createPicture(mei, width)),
  );
  await submitComposer(mei, "新茶园", pictures);
  const tiles = lan.locator(".picture-grid button img");
  await expect(tiles).toHaveCount(5);
  const boxes = await Promise.all((await tiles.all()).map((tile) => tile.boundingBox()));
  expect(boxes.map((box) => box?.y === boxes[0]?.y)).toEqual([true, true, true, false, false]);
  expect(boxes[0]?.width).toBeGreaterThan(70);
  await assertNoOverflow(lan);
  await saveScreenshot(lan, "grid");
  await tiles.nth(1).click();
  const enlarged = lan.locator(".viewer img");
  await expect(enlarged).toHaveJSProperty("naturalWidth", 701);
  await clickButton(lan, "下一张");
  await expect(enlarged).toHaveJSProperty("naturalWidth", 702);
  await enlarged.evaluate((image) => {
    // Firefox on a computer has no `TouchEvent`.
    for (const [type, clientX] of Object.entries({ touchstart: 50, touchend: 250 })) {
      const touches = [{ clientX, clientY: 300 }];
      image.dispatchEvent(
        Object.assign(new Event(type, { bubbles: true }), { touches, changedTouches: touches }),
      );
    }
  });
  await expect(lan.getByRole("status")).toHaveText("2 / 5");
  await clickButton(lan, "关闭");

  await admin.publishTexts({ group_id }, createTexts("通知", 70));
  await submitComposer(mei, "晒茶", [await createPicture(mei, 500)]);
  await followLinks(lan, "成员", "图片和视频");
  await expect(lan.locator(".picture")).toHaveCount(6);
  await saveScreenshot(lan, "gallery");
  await lan.getByTitle("查看大图").first().click();
  await expect(enlarged).toHaveJSProperty("naturalWidth", 500);
  await lan.keyboard.press("ArrowRight");
  await expect(enlarged).toHaveJSProperty("naturalWidth", 700);
  await saveScreenshot(lan, "viewer");
  await followLinks(lan, "在聊天中查看");
  await expect(lan.locator(".target .text")).toHaveText("新茶园");
});

test("a video plays in its message, or says that it cannot @chromium", async ({ cluster }) => {
  const { admin, member, openChat } = await createChat(cluster);
  const [mei, lan] = [await openChat(admin), await openChat(member)];
  await submitComposer(mei, "看看", [await createVideo(mei)]);
  await submitComposer(mei, "坏的", [
    { name: "a.mp4", mimeType: "video/mp4", buffer: Buffer.from("another codec") },
  ]);
  await findMessage(lan, "看看").getByRole("button", { name: "播放视频" }).click();
  const video = findMessage(lan, "看看").locator("video");
  await expect(video).toHaveJSProperty("videoWidth", 160);
  await expect(video).toHaveJSProperty("ended", true);
  await saveScreenshot(lan, "video");
  await findMessage(lan, "坏的").getByRole("button", { name: "播放视频" }).click();
  await expect(findMessage(lan, "坏的")).toContainText(/无法播放.*a\.mp4/s);
  await assertNoOverflow(lan);
});

test("a search within a chat omits the others, and opens its result", async ({ cluster }) => {
  const { admin, member, group_id, openChat } = await createChat(cluster);
  await member.publishTexts({ group_id: await member.createGroup("家长") }, ["家长开会"]);
  await admin.publishTexts({ group_id }, ["八点开会", ...createTexts("通知", 70)]);
  await member.waitForEntries(`group_id=${group_id}`, 71);
  const lan = await openChat(member);
  await followLinks(lan, "成员", "查找聊天记录");
  await lan.getByRole("searchbox").fill("开会");
  await clickButton(lan, "搜索");
  await expect(lan.locator("article .text")).toHaveText(["八点开会"]);
  await lan.locator("article footer a").click();
  await expect(lan.locator(".target .text")).toHaveText("八点开会");
});

test("freeing a chat's space keeps a last copy until the user selects it", async ({ cluster }) => {
  const { admin, member, group_id, openChat } = await createChat(cluster);
  const lan = await openChat(member);
  const createFile = (/** @type {string} */ name) => ({
    name,
    mimeType: "text/plain",
    buffer: Buffer.from(name.repeat(20_000)),
  });
  await submitComposer(lan, "价格", [createFile("a")]);
  await expect
    .poll(() => member.callApi("GET", "/v1/storage/chats"))
    .toMatchObject({ chats: [{ file_count: 1, last_copy_count: 0 }] });
  await admin.stop();
  await submitComposer(lan, "账本", [createFile("b")]);

  await lan.evaluate(() => location.assign("#/storage"));
  await lan.getByRole("button", { name: /茶农.*2 个/ }).click();
  await expect(lan.locator("dialog .notice")).toContainText(/有 1 个文件.*最后一份/);
  await saveScreenshot(lan, "chat-space");
  await completeDialog(lan);
  await lan.getByRole("button", { name: /茶农.*1 个/ }).click();
  await lan.getByLabel("一并清理").check();
  await completeDialog(lan);
  await expect(lan.getByText("本机没有聊天文件。")).toBeVisible();
  await member.waitForEntries(`group_id=${group_id}`, 2);
});
