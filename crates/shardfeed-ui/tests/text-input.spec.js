/** Text and file names in any script, as typed or pasted. */

import { splitAtUrls } from "../static/js/links.js";
import {
  clickButton,
  createPicture,
  expect,
  followLinks,
  submitComposer,
  test,
} from "./fixtures.js";

test("a URL is found whole, without the prose around it", () => {
  const cases = [
    ["", "https://wiki.test/Tea_(drink)", ""],
    ["(see ", "https://wiki.test/Tea_(drink)", ")."],
    ["[a](", "https://wiki.test/a", ")b"],
    ["", "https://wiki.test/item/普洱茶", ""],
    ["见", "https://wiki.test/item/普洱茶", "。很好"],
    ["", "https://shop.test/s?q=茶叶&page=2", "，看看"],
    ["", "https://wiki.test/item/T恤/123", ""],
    ["", "https://wiki.test/2026年.html", ""],
    ["", "https://wiki.test/Café_crème", ", bon"],
    ["«", "https://wiki.test/Чай", "»"],
    ["", "https://wiki.test/चाय", "।"],
    ["", "https://例子.test/", ""],
    ["", "http://[::1]:7656/a", "!"],
    ["打开", "https://shop.test/tea", "看看吧"],
    ["打开", "https://shop.test", "看看?"],
    ["", "https://shop.test/a", "😀"],
    ["", "https://shop.test/a", "\u202egpj"],
    ["", "https://a.test", "和", "https://b.test", ""],
    ["https://..."],
  ];
  for (const parts of cases) expect(splitAtUrls(parts.join(""))).toEqual(parts);
});

test("a URL that ends in a Latin letter and Chinese letters is found whole", () => {
  test.fail(true, "The Chinese letters are taken for prose; see docs/known-issues.md.");
  const url = "https://shop.test/item/T恤";
  expect(splitAtUrls(url)).toEqual(["", url, ""]);
});

test("a link in a post leads to its whole URL", async ({ cluster }) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  const url = "https://wiki.test/茶_(饮料)";
  await submitComposer(page, `见${url}。`);
  await expect(page.locator(".text a")).toHaveAttribute("href", url);
});

test("a share link that ends in a full stop opens the profile", async ({ cluster }) => {
  const author = await cluster.startMember("Mei");
  const page = await cluster.openApp(await cluster.startMember("Lan", author));
  for (const suffix of ["。", ".", "，快来看"]) {
    await page.goto("/#/settings");
    await page.goto(`/#/users/${author.userId}${suffix}`);
    await expect(page.locator("h1")).toHaveText("Profile");
    await expect(page.locator(`.card a[href="#/users/${author.userId}"]`)).toBeVisible();
  }
});

test("the Enter that confirms a word of an input method submits no field", async ({ cluster }) => {
  const node = await cluster.startMember("Mei");
  await node.createGroup("Tea");
  const page = await cluster.openApp(node);
  const session = await page.context().newCDPSession(page);
  /** Sends the events in Safari's order. */
  const confirmWord = async () => {
    await session.send("Input.imeSetComposition", {
      text: "usb",
      selectionStart: 3,
      selectionEnd: 3,
    });
    await session.send("Input.insertText", { text: "usb" });
    await session.send("Input.dispatchKeyEvent", {
      type: "keyDown",
      key: "Enter",
      text: "\r",
      windowsVirtualKeyCode: 229,
    });
    await page.keyboard.insertText("线");
    await page.keyboard.press("Enter");
  };
  await followLinks(page, "Chats");
  await clickButton(page, "New group");
  await page.getByLabel("Group name").focus();
  await confirmWord();
  await expect(page.locator("h1")).toHaveText("usb线");
  await page.locator(".composer textarea").focus();
  await confirmWord();
  await expect(page.locator("article .text")).toHaveText(["usb线"]);
});

test("a file keeps a name in any script, and loses one that holds the time of a recording", async ({
  cluster,
}) => {
  const node = await cluster.startMember("Mei");
  const page = await cluster.openApp(node);
  const picture = await createPicture(page);
  const cases = [
    ["PXL_20260704_183015123.MP.png", "image/png", "photo.png"],
    ["截屏2026-07-04 18.30.15.png", "image/png", "photo.png"],
    ["IMG_20260704_183015.HEIC", "application/octet-stream", "photo.HEIC"],
    ["VID_20260704_183015.mp4", "video/mp4", "video.mp4"],
    ["7月4日 下午6点30分.m4a", "audio/x-m4a", "audio.m4a"],
    ["٢٠٢٦٠٧٠٤.amr", "audio/amr", "audio.amr"],
    ["第3课.mp3", "audio/mpeg", "第3课.mp3"],
    ["茶园.png", "image/png", "茶园.png"],
    ["2026年7月账目.pdf", "application/pdf", "2026年7月账目.pdf"],
    ["قائمة الشاي.txt", "text/plain", "قائمة الشاي.txt"],
    ["हिन्दी 🍵.txt", "text/plain", "हिन्दी 🍵.txt"],
  ];
  const files = cases.map(([name, mimeType]) => ({
    name,
    mimeType,
    buffer: mimeType === "image/png" ? picture.buffer : Buffer.from("content"),
  }));
  await submitComposer(page, "Files", files);
  const [{ content }] = (await node.callApi("GET", "/v1/entries?purpose=posts")).entries;
  expect(content.attachments).toMatchObject(
    cases.flatMap(([, , name]) =>
      name.endsWith(".png") ? [{ name }, { name: "preview.jpg" }] : [{ name }],
    ),
  );
  for (const [name] of cases.slice(-3)) {
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      page.getByRole("button", { name }).click(),
    ]);
    expect(download.suggestedFilename()).toBe(name);
  }
});
