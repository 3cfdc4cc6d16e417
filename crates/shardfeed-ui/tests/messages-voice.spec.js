/** Holding to talk, playing notes in sequence and large text, in Chinese on a narrow phone. */

import { createChat, findMessage, saveScreenshot, selectCommand } from "./chat-fixtures.js";
import { clickButton, createPicture, expect, submitComposer, test } from "./fixtures.js";

/** @typedef {import("@playwright/test").Page} Page */

/**
 * Presses the button that records, and waits until one second is recorded.
 * @param {Page} page
 */
async function holdToTalk(page) {
  await page.getByRole("button", { name: "按住说话" }).hover();
  await page.mouse.down();
  await expect(page.getByRole("timer")).toHaveText(/0:(?!00)/);
}

/** Returns half a second of silence as a WAV file. @param {number} index Makes it unique. */
function createWav(index) {
  const sampleCount = 4000 + index;
  const buffer = Buffer.alloc(44 + sampleCount, 128);
  buffer.write("RIFF....WAVEfmt ");
  buffer.writeUInt32LE(buffer.length - 8, 4);
  buffer.write("1000000001000100401f0000401f00000100080064617461", 16, "hex");
  buffer.writeUInt32LE(sampleCount, 40);
  return buffer;
}

test("a held button sends a note on release, and none after a slide @chromium", async ({
  cluster,
}) => {
  const { admin, member, group_id, openChat } = await createChat(cluster);
  const lan = await openChat(member);
  await holdToTalk(lan);
  await expect(lan.locator(".talking")).toContainText("松开发送");
  await saveScreenshot(lan, "hold-to-talk");
  await lan.mouse.move(180, 400);
  await expect(lan.locator(".talking")).toContainText("松开取消");
  await lan.mouse.up();
  await expect(lan.getByRole("timer")).toHaveCount(0);
  await expect(lan.locator(".chosen")).toHaveCount(0);

  await holdToTalk(lan);
  await lan.mouse.up();
  await expect(lan.getByRole("article")).toHaveText([/语音 0:/]);
  await submitComposer(lan, "完");
  await admin.waitForEntries(`group_id=${group_id}`, 2);
  const mei = await openChat(admin);
  await expect(mei.getByRole("article")).toHaveText([/语音 0:/, /完/]);
  await expect(mei.getByRole("img", { name: "未听" })).toHaveCount(1);
  await expect(lan.getByRole("img", { name: "未听" })).toHaveCount(0);
});

test("a finger's tap records until Done, and its slide cancels @chromium", async ({ cluster }) => {
  const { member, openChat } = await createChat(cluster);
  const lan = await openChat(member);
  const session = await lan.context().newCDPSession(lan);
  await session.send("Emulation.setTouchEmulationEnabled", { enabled: true });
  const box = await lan.getByRole("button", { name: "按住说话" }).boundingBox();
  const [x, y] = [(box?.x ?? 0) + (box?.width ?? 0) - 25, (box?.y ?? 0) + 20];
  /**
   * @param {"touchStart" | "touchMove" | "touchEnd"} type
   * @param {{x: number, y: number}[]} touchPoints
   */
  const sendTouch = (type, ...touchPoints) =>
    session.send("Input.dispatchTouchEvent", { type, touchPoints });

  await sendTouch("touchStart", { x, y });
  await expect(lan.getByRole("timer")).toHaveText(/0:(?!00)/);
  await sendTouch("touchMove", { x, y: y - 200 });
  await expect(lan.locator(".talking")).toContainText("松开取消");
  await sendTouch("touchEnd");
  await expect(lan.getByRole("timer")).toHaveCount(0);

  await Promise.all([sendTouch("touchStart", { x, y }), sendTouch("touchEnd")]);
  await expect(lan.locator(".recording").getByRole("timer")).toHaveText(/0:(?!00)/);
  await clickButton(lan, "完成");
  await expect(lan.locator(".chosen audio")).toHaveCount(1);
  await expect(lan.getByRole("article")).toHaveCount(0);
});

test("unheard notes play in sequence, and stay heard @chromium", async ({ cluster }) => {
  const { admin, member, group_id, openChat } = await createChat(cluster);
  for (const index of [0, 1, 2, 3]) {
    const response = await fetch(`${admin.endpoint.url}/v1/blobs?group_id=${group_id}`, {
      method: "POST",
      headers: { authorization: `Bearer ${admin.endpoint.token}` },
      body: createWav(index),
    });
    const file = { ...(await response.json()), media_type: "audio/wav", duration_s: index + 1 };
    await admin.callApi("POST", "/v1/entries", { group_id, content: { attachments: [file] } });
  }
  const lan = await openChat(member);
  const unheardNotes = lan.locator(".unheard");
  await expect(unheardNotes).toHaveCount(4);
  await lan.getByRole("button", { name: "语音 0:02" }).click();
  await expect(unheardNotes).toHaveText([/0:01/]);
  await saveScreenshot(lan, "voice-notes");
  await expect(lan.getByRole("slider")).toHaveCount(0);
  await lan.reload();
  await expect(lan.getByRole("article")).toHaveCount(4);
  await expect(unheardNotes).toHaveText([/0:01/]);
});

/**
 * Lists the texts that are cut off, overlap their box or lie outside the screen. A line that ends in an
 * ellipsis must have room for two characters.
 */
function listClippedTexts() {
  const root = document.querySelector("dialog[open]") ?? document.body;
  const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
  const clippedTexts = [];
  while (walker.nextNode()) {
    const { parentElement: parent, textContent: text } = walker.currentNode;
    if (!text?.trim() || !parent?.checkVisibility() || parent.closest("select")) continue;
    const range = document.createRange();
    range.selectNode(walker.currentNode);
    const line = parent.closest(".truncate, .quote > span");
    const bounds = (line ?? range).getBoundingClientRect();
    const fontSize = Number.parseFloat(getComputedStyle(parent).fontSize);
    const isSqueezed = bounds.width < Math.min(text.trim().length / 5, 2) * fontSize;
    const box = parent.closest("button, .button, .tag, .badge, .avatar, .card, .tab, dialog");
    const { left, right, top, bottom } = (box ?? document.body).getBoundingClientRect();
    const tolerance = fontSize / 4;
    const isOutside =
      bounds.left < Math.max(left, 0) - 1 ||
      bounds.right > Math.min(right, innerWidth) + 1 ||
      (box?.matches(":not(dialog)") &&
        (bottom - top < fontSize ||
          bounds.top < top - tolerance ||
          bounds.bottom > bottom + tolerance));
    if (isSqueezed || isOutside) clippedTexts.push(text.trim());
  }
  return clippedTexts;
}

for (const language of ["zh-CN", "en"])
  test(`no screen clips text at 200% in ${language}`, async ({ cluster }) => {
    const { admin, member, group_id, openChat } = await createChat(cluster);
    const page = await openChat(member);
    await admin.publishTexts({ group_id }, ["明天停水，请大家提前把水缸装满"]);
    const poll = { text: "哪天采茶？", poll: { options: ["周六", "周日"] } };
    const { entry_id } = await admin.callApi("POST", "/v1/entries", { group_id, content: poll });
    await admin.callApi("PUT", `/v1/groups/${group_id}/announcement`, { entry_id });
    await admin.callApi("PUT", `/v1/messages/${entry_id}/reaction`, { emoji: "👍" });
    await member.publishEntry("posts", { text: "今年的新茶" });
    await selectCommand(page, "明天停水", "引用");
    await submitComposer(page, "收到", [await createPicture(page)]);
    const directChat = await member.callApi("POST", "/v1/groups/direct", { user_id: admin.userId });
    await member.publishTexts(directChat, ["在吗"]);

    await page.evaluate(() => location.assign("#/settings"));
    await page.getByLabel("字体大小").selectOption("200%");
    if (language === "en") await clickButton(page, "English");
    else await page.reload();
    await expect(page.locator("html")).toHaveAttribute("lang", language);
    await expect(page.locator("body")).toHaveCSS("font-size", "32px");

    /** @param {string} name */
    const assertNoClipping = async (name) => {
      await saveScreenshot(page, `large-${language}-${name}`);
      expect.soft(await page.evaluate(listClippedTexts), name).toEqual([]);
      const mainHeight = await page.locator("main").evaluate((main) => main.clientHeight);
      expect.soft(mainHeight, name).toBeGreaterThan(300);
    };
    for (const [route, selector] of [
      ["", "article"],
      ["chats", ".chat"],
      ["notifications", ".empty"],
      ["people", "form"],
      ["settings", ".avatar"],
      ["alerts", ".card"],
      ["devices", ".card"],
      ["network", ".card"],
      ["storage", ".card"],
      ["search", "form"],
      [`users/${admin.userId}`, ".card .primary"],
      [`members/${group_id}`, ".item"],
      [`gallery/${group_id}`, ".picture"],
      [`groups/${group_id}`, ".reactions"],
    ]) {
      await page.evaluate((hash) => location.assign(hash), `#/${route}`);
      await page.locator(`main ${selector}`).first().waitFor();
      await assertNoClipping(route.split("/")[0] || "timeline");
    }
    await findMessage(page, "哪天采茶").locator("footer button").click();
    await assertNoClipping("menu");
    await page.keyboard.press("Escape");
    await page.locator(".picture img").click();
    await assertNoClipping("viewer");
  });
