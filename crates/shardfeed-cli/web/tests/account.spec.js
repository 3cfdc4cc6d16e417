import {
  clickButton,
  expect,
  followLinks,
  submitComposer,
  submitDialog,
  test,
} from "./fixtures.js";

test("the first run saves a name and erases the phrase only after it is checked", async ({
  cluster,
}) => {
  const node = await cluster.startNode();
  const page = await cluster.openApp(node, "zh-CN");
  expect(page.url()).not.toContain(node.endpoint.token);
  await page.getByLabel("你的名字").fill(" 阿梅 ");
  await clickButton(page, "继续");
  const words = (await node.callApi("GET", "/v1/recovery-phrase")).phrase.split(" ");
  await expect(page.getByRole("listitem")).toHaveText(words);

  await clickButton(page, "我已抄好");
  const label = page.locator("dialog label");
  await label.fill("not a word");
  await clickButton(page, "确认");
  await expect(page.getByRole("alert")).toContainText("请核对");
  await node.callApi("GET", "/v1/recovery-phrase");
  const wordNumber = Number((await label.innerText()).replace(/\D/g, ""));
  await label.fill(`${words[wordNumber - 1].toUpperCase()} `);
  await clickButton(page, "确认");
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
  await submitDialog(page, "Revoke");
  await expect(page.getByText("Revoked")).toBeVisible();
  await expect(tablet.locator(".notice")).toContainText("revoked");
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
  await expect(statusPage.locator(".statistics")).toContainText("Connected1Entries2");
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
    await expect(page.locator(".notice")).toHaveCount(0);
    pages.push(page);
  }

  const [linked, recovered] = pages;
  const { device_id } = await phone.callApi("GET", "/v1/status");
  await followLinks(recovered, "Settings", "Devices");
  await clickButton(recovered.locator("section", { hasText: device_id.slice(0, 8) }), "Revoke");
  await expect(recovered.getByLabel("devices that it linked (1)")).toBeChecked();
  await clickButton(recovered.locator("dialog"), "Revoke");
  await expect(linked.locator(".notice")).toContainText("revoked");
});

test("a device that a revoked primary linked is flagged until confirmed", async ({ cluster }) => {
  const phone = await cluster.startNode();
  const { code } = await phone.callApi("POST", "/v1/devices/link-codes", {});
  const second = await phone.callApi("POST", "/v1/devices/link-codes", {});
  const tablet = await cluster.startNode("--link", code, "--peer", phone.endpoint.listen);
  await cluster.startNode("--link", second.code, "--peer", phone.endpoint.listen);
  const phrase = await phone.callApi("GET", "/v1/recovery-phrase");
  await expect(async () => {
    expect((await tablet.callApi("GET", "/v1/devices")).devices).toHaveLength(3);
    await tablet.callApi("POST", "/v1/devices/primary", phrase);
  }).toPass();
  const { device_id } = await phone.callApi("GET", "/v1/status");
  await tablet.callApi("DELETE", `/v1/devices/${device_id}`);

  const page = await cluster.openApp(tablet);
  await followLinks(page, "Settings", "Devices");
  await expect(page.getByText("A revoked device linked this one")).toHaveCount(1);
  await clickButton(page, "This is mine");
  await expect(page.getByText("A revoked device linked this one")).toHaveCount(0);
});
