import { readFile } from "node:fs/promises";
import {
  clickButton,
  completeDialog,
  expect,
  followLinks,
  submitComposer,
  submitDialog,
  test,
} from "./fixtures.js";

test("the first start asks for a name, a relay, a mirror and the phrase", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const node = await cluster.startNode();
  const page = await cluster.openApp(node, "zh-CN");
  expect(page.url()).not.toContain(node.endpoint.token);
  await page.getByLabel("你的名字").fill(" 阿梅 ");
  await clickButton(page, "继续");
  await page.getByLabel("地址").fill("中继站");
  await clickButton(page, "连接");
  await expect(page.getByRole("alert")).toContainText("这不是中继站地址");
  await page.getByLabel("地址").fill(`${relay.endpoint.listen.replace(":", "：")}。`);
  await clickButton(page, "连接");
  await clickButton(page, "允许");
  const words = (await node.callApi("GET", "/v1/recovery-phrase?chinese=true")).phrase.split(" ");
  await expect(page.getByRole("listitem")).toHaveText(words);

  await clickButton(page, "我已抄好");
  await expect(page.getByRole("listitem")).toHaveCount(0);
  const labels = await page.locator("label").all();
  for (const label of labels) await label.fill("龘");
  await clickButton(page, "确认");
  await expect(page.getByRole("alert")).toContainText("请核对");
  await node.callApi("GET", "/v1/recovery-phrase");
  for (const label of labels) {
    await label.fill(`${words[Number((await label.innerText()).replace(/\D/g, "")) - 1]}。`);
  }
  await clickButton(page, "确认");
  await expect
    .poll(() => node.callApi("GET", "/v1/default-mirrors"))
    .toMatchObject({ mirror_ids: [relay.userId] });
  await submitComposer(page, "大家好");
  await expect(page.getByRole("article")).toContainText(["阿梅"]);
  await expect(node.callApi("GET", "/v1/recovery-phrase")).rejects.toThrow("not_found");

  await followLinks(page, "设置");
  await clickButton(page, "English");
  await submitDialog(page, "Edit profile", { "Your name": "Mei", "About you": "Grows tea" });
  await expect(page.locator("main")).toContainText(/Mei.*Grows tea/);
});

test("a device is linked, renamed and revoked", async ({ cluster }) => {
  const phone = await cluster.startMember("Mei");
  const page = await cluster.openApp(phone);
  await followLinks(page, "Settings", "Devices");
  await submitDialog(page, "Rename", { "Device name": "Old phone" });
  await expect(page.getByRole("heading", { name: "Old phone" })).toBeVisible();
  await clickButton(page, "Link a device");
  const code = await page.locator("dialog code").innerText();
  await clickButton(page, "Close");

  const tablet = await cluster.openApp(
    await cluster.startNode("--link", code, "--peer", phone.endpoint.listen),
  );
  await submitComposer(tablet, "From the tablet");
  await expect(tablet.getByRole("article")).toContainText(/Mei.*Stored elsewhere/);
  await expect(tablet.locator(".notice")).toHaveCount(0);
  await clickButton(page, "Revoke");
  await expect(page.locator("dialog code")).toHaveText(
    await page.locator("section code").last().innerText(),
  );
  await completeDialog(page);
  await expect(page.getByText("Revoked")).toBeVisible();
  await expect(tablet.locator(".notice")).toContainText("revoked");
  await followLinks(tablet, "Chats");
  await expect(tablet.locator("header .tag")).toHaveText("Revoked");
  await expect(page.getByRole("article")).toHaveCount(0);
});

test("a revoked device's deletion and unfollow are reviewed", async ({ cluster }) => {
  const laptop = await cluster.startMember("Mei");
  const author = await cluster.startMember("Lan", laptop);
  await laptop.followUser(author);
  const { entry_id } = await laptop.publishEntry("posts", { text: "Tea is ready" });
  const { code } = await laptop.callApi("POST", "/v1/devices/link-codes", {});
  const phone = await cluster.startNode("--link", code, "--peer", laptop.endpoint.listen);
  const countFollows = async (node = laptop) =>
    (await node.callApi("GET", "/v1/follows")).follows.length;
  await expect.poll(() => countFollows(phone)).toBe(1);
  await phone.waitForEntries("purpose=posts", 1);
  const { device_id } = await phone.callApi("GET", "/v1/status");
  await laptop.stop();
  await phone.callApi("DELETE", `/v1/entries/${entry_id}`);
  await phone.callApi("DELETE", `/v1/follows/${author.userId}`);
  await phone.stop();
  await laptop.start();
  await laptop.callApi("DELETE", `/v1/devices/${device_id}`);
  await phone.start();

  const page = await cluster.openApp(laptop);
  await followLinks(page, "Settings", "Devices");
  const cards = page.getByRole("article");
  const deletion = cards.filter({ hasText: "Deleted: Tea is ready" });
  await expect(deletion.getByRole("button")).toHaveText([
    "Undo",
    "Publish again",
    "Delete for everyone",
  ]);
  await clickButton(deletion, "Undo");
  await completeDialog(page);
  await clickButton(cards.filter({ hasText: /Unfollowed.*Lan/ }), "Keep");
  await completeDialog(page);
  await expect(cards).toHaveCount(0);
  expect(await countFollows()).toBe(0);
  const { entries } = await laptop.callApi("GET", "/v1/entries?purpose=posts");
  expect(entries).toMatchObject([{ entry_id, content: { text: "Tea is ready" } }]);
});

test("leaving leads to the review of a revoked device's deletion", async ({ cluster }) => {
  const laptop = await cluster.startMember("Mei");
  const admin = await cluster.startMember("Lan", laptop);
  const group_id = await admin.createGroup("Harvest", laptop);
  const content = { text: "Tea is ready" };
  const { entry_id } = await laptop.callApi("POST", "/v1/entries", { group_id, content });
  const { code } = await laptop.callApi("POST", "/v1/devices/link-codes", {});
  const phone = await cluster.startNode("--link", code, "--peer", laptop.endpoint.listen);
  await phone.callApi("POST", "/v1/peers", { address: admin.endpoint.listen });
  await phone.waitUntilLinked();
  await expect
    .poll(() => phone.callApi("GET", `/v1/entries/${entry_id}`).catch(() => null))
    .toBeTruthy();
  const { device_id } = await phone.callApi("GET", "/v1/status");
  await laptop.stop();
  await phone.callApi("DELETE", `/v1/entries/${entry_id}`);
  await admin.waitForEntries(`group_id=${group_id}`, 0);
  await phone.stop();
  await admin.stop();
  await laptop.start();
  await laptop.callApi("DELETE", `/v1/devices/${device_id}`);
  await admin.start();
  await expect
    .poll(async () => (await laptop.callApi("GET", "/v1/late-entries")).entries)
    .toHaveLength(1);

  const page = await cluster.openApp(laptop);
  await followLinks(page, "Chats", "Harvest", "Members");
  await clickButton(page, "Leave");
  await clickButton(page.locator("dialog"), "Leave");
  await clickButton(page.locator("dialog"), "Review deletions");
  await expect(page.getByRole("article")).toContainText("Deleted: Tea is ready");
  await submitDialog(page, "Publish again");
  await admin.waitForEntries(`group_id=${group_id}`, 1);
  await laptop.callApi("POST", `/v1/groups/${group_id}/leave`, {});
});

test("the page works without peers and keeps a draft while the node restarts", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const node = await cluster.startMember("Mei");
  const page = await cluster.openApp(node);
  await expect(page.getByRole("banner")).toContainText("Offline");

  await node.stop();
  await expect(page.getByRole("banner")).toContainText("Not running");
  await page.getByRole("textbox").fill("Written offline");
  await clickButton(page, "Post");
  await expect(page.getByRole("alert")).toContainText("not running");
  await node.start();
  await expect(page.getByRole("banner")).toContainText("Offline");
  await page.reload();
  await clickButton(page, "Post");
  await expect(page.getByRole("article")).toContainText(/Written offline.*Only on this device/);

  const statusPage = await cluster.openApp(relay);
  await clickButton(statusPage, "Show address");
  await followLinks(page, "Offline");
  await submitDialog(page, "Add a relay or device", {
    Address: await statusPage.locator("dialog code").innerText(),
  });
  await followLinks(page, "Timeline");
  await expect(page.getByRole("article")).toContainText("Stored elsewhere");
  await expect(page.getByRole("banner")).toContainText("Up to date");
  await expect(statusPage.locator(".statistics")).toContainText(
    /Connected1Entries2Sent since start[1-9]/,
  );
  await expect(statusPage.getByText(/ of .* used/)).toBeVisible();
});

test("the first run links a device or recovers an account", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const phone = await cluster.startNode("--peer", relay.endpoint.listen);
  await phone.publishEntry("posts", { text: "From the phone" });
  const { code } = await phone.callApi("POST", "/v1/devices/link-codes", {});
  const { phrase } = await phone.callApi("GET", "/v1/recovery-phrase");
  const pages = [];
  for (const secret of [code, phrase]) {
    const page = await cluster.openApp(await cluster.startNode("--peer", relay.endpoint.listen));
    await submitDialog(page, "I already have an account", {
      "Link code or recovery phrase": ` ${secret.toUpperCase()}`,
    });
    await followLinks(page, "Timeline");
    await expect(page.getByRole("article")).toContainText("From the phone");
    await expect(page.locator("header .notice")).toHaveCount(0);
    pages.push(page);
  }

  const [linked, recovered] = pages;
  const { device_id } = await phone.callApi("GET", "/v1/status");
  await followLinks(recovered, "Settings", "Devices");
  await clickButton(recovered.locator("section", { hasText: device_id.slice(0, 8) }), "Revoke");
  await expect(recovered.locator("dialog")).toContainText(
    "devices that it linked (1) are suspended",
  );
  await clickButton(recovered.locator("dialog"), "Revoke");
  await expect(linked.locator("header .notice")).toContainText("suspended");
  await submitDialog(recovered, "This is mine");
  await expect(linked.locator("header .notice")).toHaveCount(0);
});

test("a second device replaces a lost primary and keeps its last post", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const phone = await cluster.startNode("--peer", relay.endpoint.listen);
  const { code } = await phone.callApi("POST", "/v1/devices/link-codes", {});
  const { phrase } = await phone.callApi("GET", "/v1/recovery-phrase");
  const tablet = await cluster.startNode("--link", code, "--peer", relay.endpoint.listen);
  await phone.publishEntry("posts", { text: "Early" });
  await tablet.waitUntilLinked();
  await tablet.waitForEntries("purpose=posts", 1);
  await relay.stop();
  await phone.publishEntry("posts", { text: "Written before the loss" });

  const page = await cluster.openApp(tablet);
  await followLinks(page, "Settings", "Devices");
  await expect(page.getByRole("button", { name: "Link a device" })).toHaveCount(0);
  await submitDialog(page, "Make this the primary device", { "Recovery phrase": phrase });
  await submitDialog(page, "Revoke");
  await tablet.stop();
  await relay.start();
  await relay.waitForEntries("purpose=posts", 2);
  await phone.stop();
  await tablet.start();
  await expect(page.getByRole("article")).toContainText("Written before the loss");
  await submitDialog(page, "Keep");
  await followLinks(page, "Timeline");
  await expect(page.locator("article .text")).toHaveText(["Written before the loss", "Early"]);
});

test("a typed name, a wrong phrase and a used code each have a way out", async ({ cluster }) => {
  const phone = await cluster.startMember("Mei");
  await phone.publishEntry("posts", { text: "From the phone" });
  const createCode = async () => (await phone.callApi("POST", "/v1/devices/link-codes", {})).code;
  const usedCode = await createCode();
  const tablet = await cluster.startNode("--link", usedCode, "--peer", phone.endpoint.listen);
  await tablet.waitUntilLinked();
  await tablet.waitForEntries("purpose=posts", 1);
  const node = await cluster.startNode("--peer", phone.endpoint.listen);
  const page = await cluster.openApp(node);
  await page.getByLabel("Your name").fill("Typed too early");
  await clickButton(page, "Continue");
  /** @param {string} secret */
  const enterSecret = async (secret) => {
    await followLinks(page, "Settings", "Devices");
    await clickButton(page, "Use another account");
    await page.getByLabel("Link code or recovery phrase").fill(secret);
    await clickButton(page, "Continue");
  };

  await enterSecret("abandon ".repeat(12));
  await expect(page.getByRole("alert")).toContainText("in the wrong place");
  await clickButton(page, "Cancel");
  await Promise.all([page.waitForEvent("load"), enterSecret(`${"abandon ".repeat(11)}about`)]);
  await expect(page.locator("header .notice")).toContainText("not linked");
  await Promise.all([page.waitForEvent("load"), enterSecret(usedCode)]);
  await expect(page.locator("header .notice")).toContainText("has used this link code");
  await node.publishEntry("posts", { text: "Before the link" });
  await Promise.all([page.waitForEvent("load"), enterSecret(await createCode())]);
  await followLinks(page, "Timeline");
  await expect(page.locator("article .text")).toHaveText(["Before the link", "From the phone"]);
  await enterSecret(`${"abandon ".repeat(11)}about`);
  await Promise.all([page.waitForEvent("load"), clickButton(page, "Erase and continue")]);
  await expect(page.getByText("No posts yet")).toBeVisible();
});

test("connection errors and a full relay are explained in Chinese, and a removal is confirmed", async ({
  cluster,
}) => {
  const [relay, stopped] = [await cluster.startNode("--relay"), await cluster.startNode("--relay")];
  await relay.callApi("PUT", "/v1/storage", { admitted_only: true });
  await stopped.stop();
  const node = await cluster.startMember("Mei");
  for (const address of [
    relay.endpoint.listen,
    stopped.endpoint.listen,
    new URL(relay.endpoint.url).host,
  ]) {
    await node.callApi("POST", "/v1/peers", { address });
  }
  const page = await cluster.openApp(node, "zh-CN");
  await expect(page.locator("header .notice")).toContainText("只接受社员和名单上的账号");
  await followLinks(page, "被拒收");
  await expect(page.locator(".item", { hasText: stopped.endpoint.listen })).toContainText(
    "没有运行 Shardfeed",
  );
  await expect(page.locator("main")).not.toContainText(/error|version|refused/i);

  await page.getByRole("button", { name: "移除" }).first().dblclick();
  await completeDialog(page);
  await expect(page.locator(".item")).toHaveCount(2);
});

test("the export downloads as an archive", async ({ cluster }) => {
  const node = await cluster.startMember("Mei");
  await node.publishEntry("posts", { text: "Exported post" });
  const page = await cluster.openApp(node);
  await followLinks(page, "Settings");
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    submitDialog(page, "Export my data"),
  ]);
  expect(await readFile(await download.path(), "latin1")).toMatch(/^PK[\s\S]*Exported post/);
});

test("a recovery asks for a relay and gives no advice about link codes", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const lost = await cluster.startNode("--peer", relay.endpoint.listen);
  await lost.publishEntry("posts", { text: "From the lost phone" });
  const { phrase } = await lost.callApi("GET", "/v1/recovery-phrase");
  const page = await cluster.openApp(await cluster.startNode());
  await submitDialog(page, "I already have an account", { "Link code or recovery phrase": phrase });
  await clickButton(page, "Not now");
  await followLinks(page, "not linked to your account");
  await expect(page.locator("main .notice")).toContainText("restored from a relay");
  await page.reload();
  await page.getByLabel("Address").fill(relay.endpoint.listen);
  await clickButton(page, "Connect");
  await followLinks(page, "Timeline");
  await expect(page.getByRole("article")).toContainText("From the lost phone");
});

test("a phrase of no account is reported, and the right one replaces it", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const lost = await cluster.startNode("--peer", relay.endpoint.listen);
  await lost.publishEntry("posts", { text: "From the lost phone" });
  const { phrase } = await lost.callApi("GET", "/v1/recovery-phrase");
  const page = await cluster.openApp(await cluster.startNode("--peer", relay.endpoint.listen));
  const label = "Link code or recovery phrase";
  await submitDialog(page, "I already have an account", {
    [label]: `${"abandon ".repeat(11)}about`,
  });
  await expect(page.locator("header .tag")).toHaveText("No account", { timeout: 40_000 });
  await followLinks(page, "No account was found");
  await Promise.all([
    page.waitForEvent("load"),
    submitDialog(page, "Enter another phrase", { [label]: phrase }),
  ]);
  await followLinks(page, "Timeline");
  await expect(page.getByRole("article")).toContainText("From the lost phone");
  await expect(page.locator("header .notice")).toHaveCount(0);
});

test("a lost phone's follow that arrives after a restart asks for the phrase", async ({
  cluster,
}) => {
  const [relay, other] = [await cluster.startNode("--relay"), await cluster.startNode("--relay")];
  const lost = await cluster.startNode("--peer", relay.endpoint.listen);
  const { phrase } = await lost.callApi("GET", "/v1/recovery-phrase");
  await lost.publishEntry("posts", { text: "First" });
  await relay.waitForEntries("purpose=posts", 1);
  await relay.stop();
  await lost.followUser(other);
  await lost.publishEntry("posts", { text: "Second" });
  await lost.callApi("POST", "/v1/peers", { address: other.endpoint.listen });
  await other.waitForEntries("purpose=posts", 2);
  await expect
    .poll(async () => (await lost.callApi("GET", "/v1/status")).peers)
    .toContainEqual(expect.objectContaining({ synced: true }));
  await lost.stop();
  await relay.start();
  const node = await cluster.startNode("--peer", relay.endpoint.listen);
  await node.callApi("POST", "/v1/devices/join", { phrase });
  await node.waitUntilLinked();
  await node.stop();
  await node.start();
  await node.callApi("POST", "/v1/peers", { address: other.endpoint.listen });

  const page = await cluster.openApp(node);
  await followLinks(page, "only your recovery phrase");
  await submitDialog(page, "Enter the recovery phrase", { "Recovery phrase": phrase });
  await expect(page.locator(".notice")).toHaveCount(0);
  const { follows } = await node.callApi("GET", "/v1/follows");
  expect(follows).toMatchObject([{ user_id: other.userId }]);
});

test("a name that is saved before the first sync keeps the About text", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const laptop = await cluster.startNode("--peer", relay.endpoint.listen);
  await laptop.callApi("PATCH", "/v1/profile", { name: "Old", about: "Grows tea" });
  const { code } = await laptop.callApi("POST", "/v1/devices/link-codes", {});
  await relay.stop();
  const phone = await cluster.startNode("--link", code, "--peer", relay.endpoint.listen);
  const page = await cluster.openApp(phone);
  await followLinks(page, "Settings");
  await submitDialog(page, "Edit profile", { "Your name": "Mei" });
  await relay.start();
  await expect
    .poll(() => laptop.callApi("GET", `/v1/profiles/${laptop.userId}`), { timeout: 30_000 })
    .toMatchObject({ name: "Mei", about: "Grows tea" });
});
