/** Names, photos, reports and mutes, in Chinese on a narrow phone. */

import { matchesName } from "../static/js/name-search.js";
import {
  assertNoOverflow,
  createChat,
  findMessage,
  openScreen,
  saveScreenshot,
  selectCommand,
} from "./chat-fixtures.js";
import {
  clickButton,
  completeDialog,
  createPicture,
  expect,
  followLinks,
  submitComposer,
  submitDialog,
  test,
} from "./fixtures.js";

test("a name is found by characters, pinyin, initials and the readings of surnames", () => {
  for (const [name, queries] of Object.entries({
    王小明: ["小明", "wangxiaoming", "WXM", "xiao ming", "wxiaom", "王xm", "ｘｍ", "wáng"],
    曾吕单: ["zenglvshan", "cengludan"],
    "Mei 李": ["mei", "meili", "eil"],
  }))
    for (const query of queries) expect(matchesName(query, name), `${query} ${name}`).toBe(true);
  for (const query of ["wm", "ang", "mingw", "大明", "wangg"])
    expect(matchesName(query, "王小明", null), query).toBe(false);
});

test("a photo, a nickname and a remark replace the name, and a mention has no remark", async ({
  cluster,
}) => {
  const { admin, member, group_id, openChat } = await createChat(cluster);
  const [mei, lan] = [await openChat(admin), await openScreen(cluster, member, "#/settings")];
  await clickButton(lan, "头像");
  await lan.locator("dialog input").setInputFiles(await createPicture(lan));
  await expect(lan.locator("img.avatar")).toHaveJSProperty("naturalHeight", 96);
  await lan.evaluate((id) => location.assign(`#/members/${id}`), group_id);
  await submitDialog(lan, "我在本群的昵称", { 我在本群的昵称: "三组小兰" });
  await clickButton(lan, "返回");
  await lan.evaluate((id) => location.assign(`#/groups/${id}`), group_id);
  await submitComposer(lan, "大家好");
  await expect(findMessage(mei, "大家好").locator(".name")).toHaveText("三组小兰");
  await expect(mei.locator("img.avatar")).toHaveJSProperty("naturalWidth", 96);

  await followLinks(mei, "三组小兰");
  await submitDialog(mei, "设置备注", { 备注名: "表妹" });
  await expect(mei.locator("main .card").first()).toContainText(/表妹.*名字：小兰/s);
  await saveScreenshot(mei, "remark");
  await clickButton(mei, "返回");
  await expect(findMessage(mei, "大家好").locator(".name")).toHaveText("表妹");
  await mei.getByRole("textbox").pressSequentially("@");
  await mei.getByLabel("名字或拼音").fill("bm");
  await expect(mei.locator("dialog .choice")).toHaveText([/表妹/]);
  await mei.locator("dialog .choice").click();
  await expect(mei.getByRole("textbox")).toHaveValue("@三组小兰 ");
  await saveScreenshot(mei, "labels");

  await followLinks(lan, "设置");
  await clickButton(lan, "头像");
  await clickButton(lan, "删除头像");
  await expect(mei.locator("img.avatar")).toHaveCount(0);
});

test("members are found by pinyin, and only namesakes have an id", async ({ cluster }) => {
  const admin = await cluster.startMember("阿梅");
  const member = await cluster.startMember("曾小兰", admin);
  const others = [await cluster.startMember("王伟"), await cluster.startMember("王伟")];
  for (const node of others)
    await node.callApi("POST", "/v1/peers", { address: admin.endpoint.listen });
  const group_id = await admin.createGroup("茶农", member, ...others);
  const lan = await openScreen(cluster, member, `#/members/${group_id}`);
  const [names, ids] = [lan.locator(".member strong"), lan.locator(".user-id")];
  await expect(names.filter({ hasText: "王伟" })).toHaveCount(2);
  await expect(ids).toHaveText(others.map(({ userId }) => userId.slice(0, 8)).sort());
  await saveScreenshot(lan, "members");
  await assertNoOverflow(lan);
  for (const [text, expected] of Object.entries({
    ww: ["王伟", "王伟"],
    zengx: ["曾小兰"],
    梅: ["阿梅"],
    zhao: [],
  })) {
    await lan.getByLabel("名字或拼音").fill(text);
    await expect(names).toHaveText(expected);
  }
  await expect(lan.getByText("没有找到这个成员。")).toBeVisible();

  await others[0].callApi("PUT", `/v1/groups/${group_id}/nickname`, { name: "二组王伟" });
  await lan.getByLabel("名字或拼音").fill("erzu");
  await expect(names).toHaveText(["二组王伟"]);
  await expect(ids).toHaveCount(0);
});

test("a member reports a message, and an admin mutes its author and ends that", async ({
  cluster,
}) => {
  const admin = await cluster.startMember("阿梅");
  const [reporter, author] = [
    await cluster.startMember("小兰", admin),
    await cluster.startMember("老王", admin),
  ];
  const group_id = await admin.createGroup("茶农", reporter, author);
  const mei = await openScreen(cluster, admin, "#/chats");
  const lan = await openScreen(cluster, reporter, `#/groups/${group_id}`);
  const wang = await openScreen(cluster, author, `#/groups/${group_id}`);
  await submitComposer(wang, "低息贷款，加我");
  await selectCommand(lan, "低息贷款", "向管理员举报");
  await completeDialog(lan, { "理由（选填）": "像是诈骗" });

  await followLinks(mei, "1 条举报", "查看");
  await expect(mei.locator("section")).toContainText(/小兰.*像是诈骗.*老王.*低息贷款/s);
  await saveScreenshot(mei, "reports");
  await submitDialog(mei, "禁言", { 理由: "发广告" });
  await expect(wang.locator(".shell > footer")).toHaveText("你已被管理员禁言。 理由：发广告");
  await saveScreenshot(wang, "muted");
  await expect(wang.getByText("像是诈骗")).toHaveCount(0);
  await clickButton(mei, "标为已处理");
  await expect(mei.getByText("没有待处理的举报。")).toBeVisible();

  await mei.evaluate((id) => location.assign(`#/members/${id}`), group_id);
  await clickButton(mei.locator(".member", { hasText: "已禁言：发广告" }), "更多");
  await submitDialog(mei, "解除禁言");
  await submitComposer(wang, "知道了");
  await expect(findMessage(lan, "知道了")).toBeVisible();
});

test("a report shows the whole reported text after an edit", async ({ cluster }) => {
  const { admin, member, group_id } = await createChat(cluster);
  const content = { text: "先交押金五百元，第二天到账十万元。".repeat(6) };
  const { entry_id } = await admin.callApi("POST", "/v1/entries", { group_id, content });
  await member.waitForEntries(`group_id=${group_id}`, 1);
  await member.callApi("POST", `/v1/messages/${entry_id}/report`, {});
  await admin.callApi("PUT", `/v1/messages/${entry_id}/text`, { text: "早上好" });
  const page = await openScreen(cluster, admin, `#/reports/${group_id}`);
  await expect(page.getByText("作者之后修改过")).toBeVisible();
  const quote = page.locator(".quote > span", { hasText: content.text });
  expect(await quote.evaluate((span) => span.scrollHeight - span.clientHeight)).toBe(0);
});

test("the label of a message that a mute holds back names the mute", async ({ cluster }) => {
  const { admin, member, group_id, openChat } = await createChat(cluster);
  await member.callApi("POST", "/v1/network/suspend", {});
  await expect
    .poll(async () => (await admin.callApi("GET", "/v1/peers")).peers)
    .not.toContainEqual(expect.objectContaining({ connected: true }));
  await member.publishTexts({ group_id }, ["离线时写的"]);
  await admin.callApi("PUT", `/v1/groups/${group_id}/muted/${member.userId}`, { reason: "发广告" });
  await member.callApi("POST", "/v1/network/resume", {});
  await expect(findMessage(await openChat(member), "离线时写的")).toContainText("被禁言");
});

test("a remark that changed before the event stream opened is shown", async ({ cluster }) => {
  const [node, other] = [await cluster.startMember("阿梅"), await cluster.startMember("小兰")];
  const remarkPath = `/v1/remarks/${other.userId}`;
  await node.callApi("PUT", remarkPath, { name: "表妹" });
  const page = await cluster.openApp(node);
  await page.goto("about:blank");
  /** @type {import("@playwright/test").Route[]} */
  const routes = [];
  await page.route("**/v1/events", (route) => routes.push(route));
  await page.goto(`/#/users/${other.userId}`);
  const name = page.locator("main .card strong");
  await expect(name).toHaveText("表妹");
  await expect.poll(() => routes.length).toBe(1);
  await node.callApi("PUT", remarkPath, { name: "表姐" });
  await routes[0].continue();
  await expect(name).toHaveText("表姐");
});
