/** Where a chat opens, and which of its messages become read. */

import {
  clickButton,
  createPicture,
  createTexts,
  expect,
  followLinks,
  submitComposer,
  test,
} from "./fixtures.js";

/** @typedef {import("./fixtures.js").TestNode} TestNode */

/** Longer than the interval between two read marks. */
const MARK_TIMEOUT_MS = 4000;
const NARROW_VIEWPORT = { width: 360, height: 740 };

/** @param {{startMember: (name: string, ...peers: TestNode[]) => Promise<TestNode>}} cluster */
async function createChat(cluster) {
  const admin = await cluster.startMember("梅");
  const member = await cluster.startMember("兰", admin);
  const group_id = await admin.createGroup("Tea", member);
  const fetchChat = () => member.callApi("GET", `/v1/chats/${group_id}`);
  const getUnreadCount = async () => (await fetchChat()).unread_count;
  /** @param {number} count */
  const publishEvents = async (count) => {
    const names = createTexts(`Tea ${Date.now()}`, count);
    for (const name of names) await admin.callApi("PATCH", `/v1/groups/${group_id}`, { name });
    await expect.poll(fetchChat).toMatchObject({ name: names.at(-1) });
  };
  return { admin, member, group_id, getUnreadCount, publishEvents };
}

test("a chat opens at its unread message between long runs of event lines", async ({ cluster }) => {
  const { admin, member, group_id, getUnreadCount, publishEvents } = await createChat(cluster);
  await publishEvents(30);
  await admin.publishTexts({ group_id }, ["The river is rising"]);
  await publishEvents(30);
  await expect.poll(getUnreadCount).toBe(1);
  const page = await cluster.openApp(member);
  await followLinks(page, "Chats", "Tea");
  await expect(page.getByRole("article")).toBeInViewport({ ratio: 1 });
  await expect(page.getByRole("separator")).toBeInViewport();
  await expect.poll(getUnreadCount).toBe(0);
  await clickButton(page, "↓ Newest");
  await expect(page.locator(".event").last()).toBeInViewport();
  await expect(page.locator(".jump")).toHaveCount(0);
});

test("messages that arrive behind the photo viewer stay unread", async ({ cluster }) => {
  const { admin, member, group_id, getUnreadCount } = await createChat(cluster);
  const page = await cluster.openApp(member);
  await followLinks(page, "Chats", "Tea");
  await submitComposer(page, "Hills", [await createPicture(page)]);
  await page.getByTitle("Enlarge").click();
  await admin.publishTexts({ group_id }, createTexts("Message", 3));
  await expect(page.locator("article")).toHaveCount(4);
  await page.waitForTimeout(MARK_TIMEOUT_MS);
  expect(await getUnreadCount()).toBe(3);
  await clickButton(page, "Close");
  await expect.poll(getUnreadCount).toBe(0);
});

test("a message of which only the top shows stays unread, and the jump button counts it", async ({
  cluster,
}) => {
  const { admin, member, group_id, getUnreadCount } = await createChat(cluster);
  await admin.publishTexts({ group_id }, createTexts("消息", 150));
  await expect.poll(getUnreadCount).toBe(150);
  const page = await cluster.openApp(member, "zh-CN");
  await page.setViewportSize(NARROW_VIEWPORT);
  await page.goto(`/#/groups/${group_id}`);
  await page
    .getByRole("article")
    .nth(15)
    .evaluate((article) => {
      const main = /** @type {HTMLElement} */ (article.closest("main"));
      main.scrollTop +=
        article.getBoundingClientRect().top - main.getBoundingClientRect().bottom + 10;
    });
  await page.waitForTimeout(MARK_TIMEOUT_MS);
  await expect.poll(getUnreadCount).toBe(135);
  await expect(page.locator(".jump .badge")).toHaveText("135");
  await page.screenshot({ path: "test-results/screenshots/jump-count.png" });
});

test("the badge of a tab leaves its label visible", async ({ cluster }) => {
  const { admin, member, group_id } = await createChat(cluster);
  await admin.publishTexts({ group_id }, createTexts("Message", 100));
  const page = await cluster.openApp(member, "zh-CN");
  const tab = page.locator(".tab", { hasText: "99+" });
  for (const width of [320, 360, 1000]) {
    await page.setViewportSize({ width, height: 740 });
    const layout = await tab.evaluate((tab) => {
      const range = document.createRange();
      range.selectNode([...tab.childNodes].filter((node) => node instanceof Text)[0]);
      const label = range.getBoundingClientRect();
      const badge = /** @type {Element} */ (tab.querySelector(".badge")).getBoundingClientRect();
      return {
        height: badge.height,
        isSeparate: badge.bottom <= label.top || badge.left >= label.right,
      };
    });
    expect(layout).toEqual({ height: 20, isSeparate: true });
  }
});

test("a newcomer's chat opens after its history, which is read", async ({ cluster }) => {
  const admin = await cluster.startMember("Mei");
  const newcomer = await cluster.startMember("Lan", admin);
  const group_id = await admin.createGroup("Tea");
  await admin.publishTexts({ group_id }, createTexts("History", 50));
  const invitation = await admin.callApi("POST", `/v1/groups/${group_id}/members`, {
    user_id: newcomer.userId,
  });
  await admin.publishTexts({ group_id }, ["Welcome"]);
  await newcomer.callApi("POST", "/v1/groups/join", invitation);
  await newcomer.waitForEntries(`group_id=${group_id}`, 51);
  const page = await cluster.openApp(newcomer);
  await followLinks(page, "Chats");
  await expect(page.locator("main .badge")).toHaveText("1");
  await followLinks(page, "Tea");
  await expect(page.getByRole("article").getByText("Welcome")).toBeInViewport();
});
