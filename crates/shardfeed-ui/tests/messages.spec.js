/** Quotes, mentions, announcements, reactions, polls and the filters of chats, in Chinese on a narrow phone. */

import { readFile } from "node:fs/promises";
import {
  assertNoOverflow,
  createChat,
  findMessage,
  openScreen,
  selectCommand,
} from "./chat-fixtures.js";
import {
  clickButton,
  completeDialog,
  createPicture,
  createTexts,
  expect,
  submitComposer,
  submitDialog,
  test,
} from "./fixtures.js";

test("a quote leads to its original, and follows an edit and a recall", async ({ cluster }) => {
  const { admin, member, group_id, openChat } = await createChat(cluster);
  const [mei, lan] = [await openChat(admin), await openChat(member)];
  await submitComposer(lan, "八点开会");
  await selectCommand(mei, "八点开会", "引用");
  await admin.publishTexts({ group_id }, createTexts("通知", 70));
  await submitComposer(mei, "好的");
  await expect(mei.locator(".quoting")).toHaveCount(0);
  const quote = findMessage(mei, "好的").locator(".quote");
  await expect(quote).toContainText("八点开会");
  await quote.click();
  await expect(mei.locator(".target .text")).toHaveText("八点开会");
  await expect(mei.locator(".target .text")).toBeInViewport();

  await lan.getByRole("button", { name: /八点开会/ }).click();
  await selectCommand(lan, "八点开会", "编辑");
  await completeDialog(lan, { 消息: "九点开会" });
  await expect(findMessage(mei, "九点开会")).toContainText("已编辑");
  await selectCommand(lan, "九点开会", "删除");
  await completeDialog(lan);
  await expect(mei.locator(".event").last()).toHaveText(/小兰.* 撤回了一条消息/);
  await mei.locator(".jump").click();
  await expect(quote).toHaveText("引用的消息已删除。");
});

test("a draft keeps its quote and its mention across a reload", async ({ cluster }) => {
  const { admin, member, group_id, openChat } = await createChat(cluster);
  await admin.publishTexts({ group_id }, ["八点开会"]);
  const lan = await openChat(member);
  await selectCommand(lan, "八点开会", "引用");
  await selectCommand(lan, "八点开会", "@ 提醒");
  await lan.reload();
  await expect(lan.getByRole("textbox")).toHaveValue("@阿梅 ");
  await expect(lan.locator(".quoting")).toContainText("八点开会");
  await clickButton(lan, "发送");
  await admin.waitForEntries(`group_id=${group_id}`, 2);
  const { entries } = await admin.callApi("GET", `/v1/timeline?group_id=${group_id}`);
  expect(entries[0].content).toEqual({
    text: "@阿梅",
    reply_to: entries[1].entry_id,
    mentions: [admin.userId],
  });
  await expect(lan.getByRole("textbox")).toHaveValue("");
  await lan.reload();
  await expect(lan.getByRole("article")).toHaveCount(2);
  await expect(lan.locator(".quoting")).toHaveCount(0);
});

test("a mention marks the chat until it is seen", async ({ cluster }) => {
  const { admin, member, openChat } = await createChat(cluster);
  const [mei, lan] = [await openChat(admin), await openScreen(cluster, member, "#/chats")];
  for (const name of [/小兰/, /@所有人/]) {
    await clickButton(mei, "提醒、投票或接龙");
    await clickButton(mei, "@ 提醒");
    await mei.getByRole("dialog").getByRole("button", { name }).click();
    await clickButton(mei, "发送");
    await expect(lan.locator(".chat")).toContainText("[有人@我]");
    await lan.locator(".chat a").click();
    await expect(lan.locator(".mentioned .text").last()).toHaveText(name);
    await expect(lan).toHaveTitle("Shardfeed");
    await clickButton(lan, "返回");
    await expect(lan.locator(".chat")).not.toContainText("[有人@我]");
  }
  await lan.locator(".chat a").click();
  await lan.getByRole("textbox").pressSequentially("a@b.cn @");
  await expect(lan.locator("dialog .choice")).toHaveText([/阿梅/]);
  await lan.locator("dialog .choice").click();
  await expect(lan.getByRole("textbox")).toHaveValue("a@b.cn @阿梅 ");
});

test("an admin pins an announcement and sees who has confirmed it", async ({ cluster }) => {
  const { admin, member, openChat } = await createChat(cluster);
  const [mei, lan] = [await openChat(admin), await openChat(member)];
  await submitComposer(mei, "明天停水，请大家提前把水缸装满，并转告家里的老人");
  await selectCommand(mei, "明天停水", "设为群公告");
  await completeDialog(mei);
  await expect(lan.locator(".announcement")).toContainText(/明天停水.*待确认/s);
  await assertNoOverflow(lan);
  await mei.locator(".announcement").click();
  await clickButton(mei, "0 人已确认");
  await expect(mei.getByRole("dialog")).toHaveText(/暂无.*未确认.*小兰/s);
  await lan.locator(".announcement").click();
  await clickButton(lan, "收到");
  await expect(mei.getByRole("dialog")).toHaveText(/小兰.*未确认.*暂无/s);
  await expect(lan.locator(".announcement")).not.toContainText("待确认");
  await clickButton(mei, "关闭");
  await mei.locator(".announcement").click();
  await clickButton(mei, "撤下群公告");
  await expect(lan.locator(".announcement")).toHaveCount(0);
});

test("members react, vote and sign up, and export the list @chromium", async ({ cluster }) => {
  const { admin, member, openChat } = await createChat(cluster);
  const [mei, lan] = [await openChat(admin), await openChat(member)];
  await clickButton(mei, "提醒、投票或接龙");
  await submitDialog(mei, "发起投票", { 问题: "哪天采茶？", "选项（每行一个）": "周六\n周日" });
  await clickButton(mei, "提醒、投票或接龙");
  await submitDialog(mei, "发起接龙", { 主题: "订化肥" });

  await selectCommand(lan, "哪天采茶", "👍");
  await expect(mei.locator(".reactions button")).toHaveText(["👍 1"]);
  await lan.locator(".reactions button").click();
  await expect(mei.locator(".reactions button")).toHaveCount(0);
  await lan.getByRole("button", { name: /周六/ }).click();
  await expect(mei.locator(".poll-option")).toHaveText([/周六\s*1/, /周日\s*0/]);
  await lan.getByRole("button", { name: /周日/ }).click();
  await expect(mei.locator(".poll-option")).toHaveText([/周六\s*0/, /周日\s*1/]);
  await submitDialog(lan, "参与接龙", { "备注（选填）": "=两袋" });
  await expect(findMessage(mei, "订化肥")).toContainText("1 人已接龙");
  await assertNoOverflow(lan);

  await clickButton(lan, "1 人已接龙");
  await expect(lan.locator(".responses li")).toHaveText([/小兰.*=两袋/s]);
  const download = lan.waitForEvent("download");
  await clickButton(lan, "导出表格（CSV）");
  const csv = await readFile(await (await download).path(), "utf8");
  expect(csv.split("\r\n")[1]).toBe(`"1","小兰","${member.userId}","'=两袋"`);
});

test("a forwarded picture is shown in the other chat", async ({ cluster }) => {
  const { admin, member, openChat } = await createChat(cluster);
  const otherId = await admin.createGroup("合作社", member);
  const [mei, lan] = [await openChat(admin), await openChat(member)];
  await submitComposer(mei, "新茶园", [await createPicture(mei)]);
  await selectCommand(lan, "新茶园", "转发");
  await lan.getByRole("button", { name: /合作社/ }).click();
  await completeDialog(lan);
  await mei.evaluate((id) => location.assign(`#/groups/${id}`), otherId);
  await expect(findMessage(mei, "新茶园")).toContainText(/小兰.*已转发/s);
  await expect(mei.locator(".picture img")).toHaveJSProperty("naturalWidth", 720);
});

test("joins fold into one line, and eight short messages fit on the screen", async ({
  cluster,
}) => {
  const admin = await cluster.startMember("阿梅");
  const member = await cluster.startMember("小兰", admin);
  const others = [await cluster.startMember("老王"), await cluster.startMember("老李")];
  for (const node of others)
    await node.callApi("POST", "/v1/peers", { address: admin.endpoint.listen });
  const group_id = await admin.createGroup("茶农", member, ...others);
  const lan = await openScreen(cluster, member, `#/groups/${group_id}`);
  await expect(lan.locator(".event summary")).toHaveText(/和另外 2 人加入了群聊/);
  await expect(lan.locator(".event")).toHaveCount(1);
  for (const node of [admin, ...others, admin])
    await node.publishTexts({ group_id }, createTexts("收到", 2));
  await expect(lan.getByRole("article")).toHaveCount(8);
  for (const message of await lan.getByRole("article").all())
    await expect(message).toBeInViewport({ ratio: 1 });
});

test("the list is filtered, and strangers are declined together", async ({ cluster }) => {
  const { admin, member, group_id } = await createChat(cluster);
  for (const name of ["水利", "合作社", "家长", "水果"]) await member.createGroup(name);
  await admin.publishTexts({ group_id }, ["早"]);
  const stranger = await cluster.startMember("推销");
  await stranger.callApi("POST", "/v1/peers", { address: admin.endpoint.listen });
  for (const name of createTexts("优惠", 3)) {
    const id = await stranger.createGroup(name);
    await stranger.callApi("POST", `/v1/groups/${id}/members`, { user_id: member.userId });
  }
  const lan = await openScreen(cluster, member, "#/chats");
  const titles = lan.locator(".chat strong");
  await expect(lan.getByText("陌生人的邀请（3）")).toBeVisible();
  await expect(lan.getByText("优惠 1.")).toBeHidden();
  await expect(lan.locator("nav .badge")).toHaveText("1");
  await lan.getByLabel("按名称查找").fill("水");
  await expect(titles).toHaveText(["水果", "水利"]);
  await lan.getByLabel("按名称查找").fill("");
  await clickButton(lan, "未读");
  await expect(titles).toHaveText(["茶农"]);
  await clickButton(lan, "未读");
  await assertNoOverflow(lan);
  await lan.getByText("陌生人的邀请（3）").click();
  await submitDialog(lan, "全部拒绝并屏蔽");
  await expect(lan.locator(".strangers")).toHaveCount(0);
  expect((await member.callApi("GET", "/v1/blocks")).blocks).toMatchObject([
    { user_id: stranger.userId },
  ]);
});
