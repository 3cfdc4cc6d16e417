import { clickButton, expect, followLinks, submitDialog, test } from "./fixtures.js";

/** @typedef {import("./fixtures.js").TestNode} TestNode */

/**
 * @param {TestNode} node
 * @param {string} groupId
 */
async function waitUntilMember(node, groupId) {
  const getState = async () =>
    (await node.callApi("GET", "/v1/groups")).groups.find(
      (/** @type {Group} */ group) => group.group_id === groupId,
    )?.state;
  await expect.poll(getState).toBe("member");
}

test("an admin keeps one late message of a removed member and dismisses the rest", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const [mei, lan] = [
    await cluster.startMember("Mei", relay),
    await cluster.startMember("Lan", relay),
  ];
  const group_id = await mei.createGroup("Tea growers", lan);
  await relay.stop();
  await mei.callApi("DELETE", `/v1/groups/${group_id}/members/${lan.userId}`);
  for (const text of ["First", "Second"])
    await lan.callApi("POST", "/v1/entries", { group_id, content: { text } });
  await relay.start();

  const page = await cluster.openApp(mei);
  await followLinks(page, "Chats", "Tea growers");
  await page.locator(".notice", { hasText: "decision: 1" }).getByRole("link").click();
  await expect(page.locator("article .text")).toHaveText(["First", "Second"]);
  await clickButton(page.getByRole("article").first(), "Keep");
  await clickButton(page.locator("dialog"), "Keep");
  await expect(page.locator("article .text")).toHaveText(["Second"]);
  await submitDialog(page, "Dismiss all");
  await expect(page.getByRole("article")).toHaveCount(0);
  await clickButton(page, "Back");
  await expect(page.locator("article .text")).toHaveText(["First"]);
  await expect(page.getByText("decision")).toBeHidden();
});

test("a recovery asks about the lost phone, whose message and exclusion are reviewed", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const phone = await cluster.startNode("--peer", relay.endpoint.listen);
  await phone.publishEntry("profile", { name: "Mei" });
  const lan = await cluster.startMember("Lan", relay);
  const group_id = await phone.createGroup("Tea growers", lan);
  const phonePage = await cluster.openApp(phone);
  const { phrase } = await phone.callApi("GET", "/v1/recovery-phrase");
  const { device_id } = await phone.callApi("GET", "/v1/status");
  const newPhone = await cluster.startNode("--peer", relay.endpoint.listen);
  await newPhone.callApi("POST", "/v1/devices/join", { phrase });
  await waitUntilMember(newPhone, group_id);

  const page = await cluster.openApp(newPhone);
  await page.locator(".notice", { hasText: "former primary" }).getByRole("link").click();
  const card = page.locator("section", { hasText: device_id.slice(0, 8) });
  await expect(card.getByRole("heading")).toContainText(/Chrome|Safari|Firefox/);
  await expect(card).toContainText(/Last activity.*If it is lost or stolen/);
  await expect
    .poll(async () => (await newPhone.callApi("GET", `/v1/groups/${group_id}`)).waiting_for)
    .toBeNull();
  await relay.stop();
  await phone.callApi("POST", "/v1/entries", { group_id, content: { text: "Unsent" } });
  await phone.callApi("DELETE", `/v1/groups/${group_id}/members/${lan.userId}`);
  await phone.stop();
  await submitDialog(page, "Revoke");
  await relay.start();
  await newPhone.callApi("POST", "/v1/entries", { group_id, content: { text: "Revoked" } });
  await lan.waitForEntries(`group_id=${group_id}`, 1);
  await phone.start();

  await expect(page.getByRole("article")).toContainText(/Tea growers.*Unsent/);
  await submitDialog(page, "Keep");
  await lan.waitForEntries(`group_id=${group_id}`, 2);
  await phonePage.reload();
  await followLinks(phonePage, "Chats", "Tea growers");
  await expect(phonePage.getByText(/This device removed .*Lan/)).toBeVisible();
});

for (const isListedFirst of [true, false])
  test(`a revoked device's direct message is decided by ${isListedFirst ? "its user before leaving" : "the partner after the departure"}`, async ({
    cluster,
  }) => {
    const mei = await cluster.startMember("Mei");
    const lan = await cluster.startMember("Lan", mei);
    const { group_id } = await lan.callApi("POST", "/v1/groups/direct", { user_id: mei.userId });
    const path = `/v1/groups/${group_id}`;
    await expect.poll(() => mei.callApi("GET", path).catch(() => null)).toBeTruthy();
    await mei.callApi("POST", "/v1/groups/join", { group_id });
    await waitUntilMember(mei, group_id);
    const { code } = await mei.callApi("POST", "/v1/devices/link-codes", {});
    const tablet = await cluster.startNode("--link", code, "--peer", mei.endpoint.listen);
    await tablet.callApi("POST", "/v1/peers", { address: lan.endpoint.listen });
    await waitUntilMember(tablet, group_id);
    const { device_id } = await tablet.callApi("GET", "/v1/status");
    await Promise.all([mei.stop(), lan.stop()]);
    await tablet.callApi("POST", "/v1/entries", { group_id, content: { text: "Unsent" } });
    await tablet.stop();
    await mei.start();
    await mei.callApi("DELETE", `/v1/devices/${device_id}`);
    await lan.start();
    const getEpochId = async (/** @type {TestNode} */ node) =>
      (await node.callApi("GET", path)).epoch_id;
    await expect.poll(async () => (await getEpochId(lan)) === (await getEpochId(mei))).toBe(true);
    if (!isListedFirst) {
      await mei.callApi("POST", `${path}/leave`, {});
      await expect.poll(() => lan.callApi("GET", path)).toMatchObject({ partner_state: "left" });
    }
    await tablet.start();

    const [decider, list] = isListedFirst
      ? [mei, "/v1/late-entries"]
      : [lan, `${path}/late-messages`];
    await expect.poll(async () => (await decider.callApi("GET", list)).entries).toHaveLength(1);
    const page = await cluster.openApp(decider);
    await page.goto(`/#/${isListedFirst ? "members" : "groups"}/${group_id}`);
    if (isListedFirst) {
      await clickButton(page, "Leave");
      await clickButton(page.locator("dialog"), "Leave");
      await clickButton(page.locator("dialog"), "Review messages");
    } else {
      await page
        .locator(".notice", { hasText: /decision|arrived late/ })
        .getByRole("link")
        .click();
    }
    await expect(page.getByRole("article")).toContainText("Unsent");
    await submitDialog(page, "Keep");
    await lan.waitForEntries(`group_id=${group_id}`, 1);
  });
