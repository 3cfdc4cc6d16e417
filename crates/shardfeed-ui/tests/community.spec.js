/** An office enrols a member, whose phone has never seen the app. */

import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { BrowserDevice } from "./browser-device.js";
import { clickButton, expect, PHONE_VIEWPORT, test } from "./fixtures.js";

const REGISTER = Buffer.from("\ufeff姓名\t村\r\n李小梅\t青山村\r\n", "utf16le");

test("a printed card takes a new phone into the village's group", async ({ cluster, page }) => {
  const relay = await cluster.startNode("--relay", "--web-listen=127.0.0.1:0");
  const { browser_app_url, user_id } = await relay.callApi("GET", "/v1/status");
  const office = await cluster.startMember("办公室", relay);
  await office.callApi("PUT", "/v1/community", { name: "五羊合作社" });
  await office.callApi("PUT", `/v1/community/relays/${user_id}`, { address: browser_app_url });
  const groupId = await office.createGroup("村民群");

  const desk = await cluster.openApp(office);
  await desk.evaluate(() => location.assign("#/cards"));
  await clickButton(desk, "Import the register");
  await desk
    .locator("dialog input[type=file]")
    .setInputFiles({ name: "名册.txt", mimeType: "text/plain", buffer: REGISTER });
  await clickButton(desk, "Continue");
  const download = desk.waitForEvent("download");
  await clickButton(desk, "Print the unused cards");
  const sheet = await readFile(await (await download).path(), "utf8");
  await desk.evaluate((id) => location.assign(`#/members/${id}`), groupId);
  await clickButton(desk, "Manage");
  await clickButton(desk, "Open to a village’s cards");
  await clickButton(desk, "Continue");
  await expect(desk.getByText("now join this group")).toBeVisible();

  // The app's scanner reads the card as it is printed.
  await page.setContent(sheet);
  await page.screenshot({ path: "test-results/screenshots/card-sheet.png" });
  await page.addStyleTag({ content: "body { zoom: 3 }" });
  const photo = await page.locator("svg").screenshot();
  await desk.evaluate(() => location.assign("#/chats"));
  await clickButton(desk, "Enter code");
  await desk
    .locator("dialog input[type=file]")
    .setInputFiles({ name: "card.png", mimeType: "image/png", buffer: photo });
  const field = desk.locator("dialog input[name=invite_code]");
  await expect(field).toHaveValue(/#\/enrol\/SFCARD1/);
  const url = await field.inputValue();

  const phone = new BrowserDevice(join(cluster.directory, "phone"), browser_app_url);
  try {
    await phone.launchBrowser({ viewport: PHONE_VIEWPORT, locale: "zh-CN" });
    phone.page = await phone.context.newPage();
    await phone.page.goto(url);
    await expect(phone.page.getByText("这是 李小梅 的社员卡")).toBeVisible();
    await clickButton(phone.page, "加入");
    await phone.page.getByRole("link", { name: "暂不" }).click();
    await expect(phone.page.getByRole("link", { name: "村民群 已加入" })).toBeVisible();
    await phone.page.screenshot({ path: "test-results/screenshots/enrolled.png" });

    await desk.evaluate((id) => location.assign(`#/members/${id}`), groupId);
    await expect(desk.getByText("Verified: 李小梅 · 青山村")).toBeVisible();
    await desk.screenshot({ path: "test-results/screenshots/badges.png" });
    await desk.evaluate(() => location.assign("#/cards"));
    await clickButton(desk, "Withdraw");
    await desk.locator("dialog").getByRole("button", { name: "Withdraw" }).click();
    await expect(phone.page.getByText("办公室已注销此卡")).toBeVisible();
    await expect(phone.page.getByText("你不在此群中")).toBeVisible();
  } finally {
    await phone.stop();
  }
});

test("a chat shows a change of name, an imitation and the admin", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const [office, member] = await Promise.all(
    ["Wuyang Commons", "Mei"].map((name) => cluster.startMember(name, relay)),
  );
  await office.callApi("PUT", "/v1/community", { name: "Wuyang Commons" });
  const { village_id } = await office.callApi("POST", "/v1/community/villages", { name: "Hekou" });
  const poster = await office.callApi("POST", "/v1/community/posters", {
    village_id,
    use_limit: 5,
  });
  const groupId = await office.createGroup("Hekou", member);

  const phone = await cluster.openApp(member);
  await phone.evaluate((code) => location.assign(`#/enrol/${code}`), poster.code);
  await clickButton(phone, "Join");
  await expect(phone.getByText("You are a member.")).toBeVisible();
  await member.publishEntry("profile", { name: "Wuyang Cоmmons" });
  for (const node of [member, office])
    await node.callApi("POST", "/v1/entries", { group_id: groupId, content: { text: "Hello" } });

  const desk = await cluster.openApp(office);
  for (const page of [desk, phone])
    await page.evaluate((id) => location.assign(`#/groups/${id}`), groupId);
  await expect(desk.getByText(/Mei.* changed their name to “Wuyang Cоmmons”/)).toBeVisible();
  await expect(desk.getByText("Not the verified person of this name")).toBeVisible();
  await expect(desk.getByText("Hekou, name not verified")).toBeVisible();
  await expect(phone.locator(".marks")).toHaveText("Official accountAdmin");
  await desk.screenshot({ path: "test-results/screenshots/imitation.png" });

  const { group_id } = await member.callApi("POST", "/v1/groups/direct", {
    user_id: office.userId,
  });
  await phone.evaluate(() => location.assign("#/chats"));
  await expect(phone.locator(".chat .marks")).toHaveText("Official account");
  await phone.evaluate((id) => location.assign(`#/groups/${id}`), group_id);
  await expect(phone.locator("header .marks")).toHaveText("Official account");
  await desk.evaluate(() => location.assign("#/community"));
  await expect(desk.getByRole("heading", { name: "Villages" })).toBeVisible();
  await desk.screenshot({ path: "test-results/screenshots/office.png" });
});

test("a warning covers every screen until it is confirmed, and then shows its all-clear", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const [office, member] = await Promise.all(
    ["Office", "Mei"].map((name) => cluster.startMember(name, relay)),
  );
  await office.callApi("PUT", "/v1/community", { name: "Wuyang Commons" });
  const village = await office.callApi("POST", "/v1/community/villages", { name: "Hekou" });
  const poster = await office.callApi("POST", "/v1/community/posters", {
    ...village,
    use_limit: 5,
  });
  await member.callApi("PUT", "/v1/enrolment", { code: poster.code });
  const [desk, phone] = [await cluster.openApp(office), await cluster.openApp(member)];

  await desk.evaluate(() => location.assign("#/chats"));
  await desk.getByRole("link", { name: "Hekou" }).click();
  await expect(desk.getByText("This channel is public")).toBeVisible();
  await clickButton(desk, "Send a warning");
  await desk.getByLabel("Text").fill("<b>Leave the riverbank</b>");
  await desk.locator("dialog").getByRole("button", { name: "Send" }).click();

  const cover = phone.getByRole("alertdialog");
  await expect(cover).toContainText(/Urgent warning<b>Leave the riverbank<\/b>.*valid until/);
  for (const key of ["Escape", "Escape", "Enter"]) await phone.keyboard.press(key);
  await phone.evaluate(() => location.assign("#/chats"));
  await expect(cover).toBeVisible();
  await phone.screenshot({ path: "test-results/screenshots/warning.png" });
  await clickButton(phone, "I have read this");
  await expect(cover).toHaveCount(0);
  await phone.screenshot({ path: "test-results/screenshots/channels.png" });

  await clickButton(desk, "Give the all-clear");
  await desk.locator("dialog").getByRole("button", { name: "Send" }).click();
  await expect(cover.getByRole("heading")).toHaveText("All clear");
  await clickButton(phone, "I have read this");
  await phone.getByRole("link", { name: "Hekou" }).click();
  await expect(phone.getByRole("heading", { name: "Ended warning" })).toBeVisible();
  await expect(phone.getByRole("button", { name: "Send a warning" })).toHaveCount(0);
  await desk.screenshot({ path: "test-results/screenshots/channel.png" });
});

test("a relay joins with a code, reports, and tells an outsider why it is refused", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const [office, outsider] = await Promise.all(
    ["Office", "Mei"].map((name) => cluster.startMember(name, relay)),
  );
  await office.callApi("PUT", "/v1/community", { name: "Wuyang Commons" });
  const [desk, box] = [await cluster.openApp(office), await cluster.openApp(relay)];
  await desk.evaluate(() => location.assign("#/community"));
  await desk.getByRole("link", { name: "Relays" }).click();
  await clickButton(desk, "Add a relay");
  const code = await desk.locator("dialog code").innerText();
  await clickButton(desk, "Close");

  await box.evaluate(() => location.assign("#/settings"));
  await clickButton(box, "Join a community");
  await box.getByLabel("Code from the office").fill(code);
  await box.locator("dialog").getByRole("button", { name: "Join" }).click();
  await expect(desk.getByRole("heading", { name: /without a public address/ })).toBeVisible();
  await expect(desk.getByText("Last contact")).toBeVisible();
  await desk.screenshot({ path: "test-results/screenshots/relays.png" });

  await relay.callApi("PUT", "/v1/storage", { admitted_only: true });
  const phone = await cluster.openApp(outsider);
  await expect(phone.getByText("cannot post, search or invite through it")).toBeVisible();

  await box.getByRole("link", { name: "Access tokens" }).click();
  await clickButton(box, "New token");
  await box.getByLabel("Name, without spaces").fill("prometheus");
  await clickButton(box, "Create");
  await expect(box.locator("dialog code")).toHaveText(/^sflimited1/);
  await clickButton(box, "Close");
  await expect(box.locator("main .card")).toContainText("prometheusRead the metrics");
});
