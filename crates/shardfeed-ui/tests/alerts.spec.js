import { clickButton, expect, followLinks, test } from "./fixtures.js";

/** Records the page's notifications and tones, and lets the test take the focus away. */
function recordAlerts() {
  const state = { isFocused: false, toneCount: 0, shown: new Map() };
  class RecordedNotification {
    static permission = "granted";
    /**
     * @param {string} title
     * @param {NotificationOptions} options
     */
    constructor(title, { tag, body, silent }) {
      this.tag = tag;
      state.shown.set(tag, { title, body, silent });
    }
    close() {
      state.shown.delete(this.tag);
    }
  }
  const { start } = OscillatorNode.prototype;
  OscillatorNode.prototype.start = function (time) {
    state.toneCount += Number(time === 0);
    start.call(this, time);
  };
  document.hasFocus = () => state.isFocused;
  Object.assign(window, { Notification: RecordedNotification, alertState: state });
}

test("a chat is muted, pinned and archived from the list", async ({ cluster }) => {
  const lanNode = await cluster.startMember("Lan");
  const meiNode = await cluster.startMember("Mei", lanNode);
  for (const [name, texts] of Object.entries({ Tea: ["1"], Rice: ["1", "2"] })) {
    const group_id = await lanNode.createGroup(name, meiNode);
    await lanNode.publishTexts({ group_id }, texts);
  }
  const mei = await cluster.openApp(meiNode);
  await followLinks(mei, "Chats");
  const titles = mei.locator(".chat strong");
  const chooseOption = async (/** @type {string} */ name, /** @type {string} */ option) => {
    await mei.locator(".chat", { hasText: name }).getByRole("button", { name: "Options" }).click();
    await clickButton(mei, option);
  };
  await expect(mei).toHaveTitle("(3) Shardfeed");
  await expect(titles).toHaveText(["Rice", "Tea"]);
  await chooseOption("Rice", "Mute");
  await expect(mei).toHaveTitle("(1) Shardfeed");
  await expect(mei.locator(".chat .badge.quiet")).toHaveText("2");
  await chooseOption("Tea", "Pin");
  await expect(titles).toHaveText(["Tea", "Rice"]);
  await chooseOption("Rice", "Archive");
  await expect(titles).toHaveText(["Tea"]);
  await followLinks(mei, "Archive (1)");
  await expect(titles).toHaveText(["Rice"]);
  await chooseOption("Rice", "Unarchive");
  await expect(titles).toHaveCount(0);
});

test("the open app shows each alert once, and withdraws it", async ({ cluster }) => {
  const lanNode = await cluster.startMember("Lan");
  const meiNode = await cluster.startMember("Mei", lanNode);
  const group_id = await lanNode.createGroup("Tea", meiNode);
  const mei = await cluster.openApp(meiNode);
  await mei.addInitScript(recordAlerts);
  await mei.reload();
  const listShown = () => mei.evaluate("[...alertState.shown.values()]");
  await lanNode.publishTexts({ group_id }, ["<b>Rain</b>"]);
  await expect.poll(listShown).toEqual([{ title: "Tea", body: "Lan: <b>Rain</b>", silent: false }]);
  await meiNode.callApi("DELETE", `/v1/unread/${group_id}`);
  await expect.poll(listShown).toEqual([]);

  await followLinks(mei, "Settings", "Alerts");
  await mei.getByLabel("Hide names and messages").check();
  await expect
    .poll(() => meiNode.callApi("GET", "/v1/alerts/settings"))
    .toMatchObject({ hides_previews: true });
  const content = { text: "secret", mentions: [meiNode.userId] };
  await lanNode.callApi("POST", "/v1/entries", { group_id, content });
  await expect
    .poll(listShown)
    .toEqual([{ title: "Shardfeed", body: "[Mentioned you] New message", silent: false }]);

  await mei.reload();
  await mei.getByLabel("Hide names and messages").waitFor();
  await mei.evaluate("alertState.isFocused = true");
  await lanNode.publishTexts({ group_id }, ["Sun"]);
  await expect.poll(() => mei.evaluate("alertState.toneCount")).toBe(1);
  expect(await listShown()).toEqual([]);
});
