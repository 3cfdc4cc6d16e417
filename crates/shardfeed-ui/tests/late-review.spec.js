import { createPicture, expect, followLinks, submitComposer, test } from "./fixtures.js";

test("both reviews name the files that keeping a message would publish", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const mei = await cluster.startMember("Mei", relay);
  const lan = await cluster.startMember("Lan", relay);
  const groupId = await mei.createGroup("Tea growers", lan);
  const { code } = await mei.callApi("POST", "/v1/devices/link-codes", {});
  const phone = await cluster.startNode("--link", code, "--peer", relay.endpoint.listen);
  await phone.waitUntilLinked();
  await phone.waitForProfiles(mei);
  const { device_id } = await phone.callApi("GET", "/v1/status");
  await relay.stop();
  await mei.callApi("DELETE", `/v1/groups/${groupId}/members/${lan.userId}`);
  await mei.callApi("DELETE", `/v1/devices/${device_id}`);
  const [lanPage, phonePage] = [await cluster.openApp(lan), await cluster.openApp(phone)];
  await followLinks(lanPage, "Chats", "Tea growers");
  await expect(lanPage.getByRole("heading")).toHaveText("Tea growers");
  for (const authorPage of [lanPage, phonePage])
    await submitComposer(authorPage, "Look", [await createPicture(authorPage)]);
  await relay.start();

  for (const path of ["/#/devices", `/#/members/${groupId}`]) {
    const page = await cluster.openApp(mei);
    await page.goto(path);
    const text = page.locator("article .text", { hasText: "Look" });
    await expect.soft(text).toHaveText("Look [Picture] hills.png");
  }
});

test("the review of a renaming names the chat that it would rename", async ({ cluster }) => {
  const laptop = await cluster.startMember("Mei");
  const lan = await cluster.startMember("Lan", laptop);
  const path = `/v1/groups/${await laptop.createGroup("Tea growers", lan)}`;
  const { code } = await laptop.callApi("POST", "/v1/devices/link-codes", {});
  const phone = await cluster.startNode("--link", code, "--peer", laptop.endpoint.listen);
  await phone.callApi("POST", "/v1/peers", { address: lan.endpoint.listen });
  await expect
    .poll(() => phone.callApi("GET", path).catch(() => null))
    .toMatchObject({ state: "member", role: "admin" });
  const { device_id } = await phone.callApi("GET", "/v1/status");
  await laptop.stop();
  await phone.callApi("PATCH", path, { name: "Stolen" });
  await expect.poll(() => lan.callApi("GET", path)).toMatchObject({ name: "Stolen" });
  await phone.stop();
  await lan.stop();
  await laptop.start();
  await laptop.callApi("DELETE", `/v1/devices/${device_id}`);
  await lan.start();

  const page = await cluster.openApp(laptop);
  await followLinks(page, "Settings", "Devices");
  await expect(page.getByRole("article")).toContainText(/Tea growers.*Stolen/);
});
