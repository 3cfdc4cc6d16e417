import {
  clickButton,
  completeDialog,
  createPicture,
  createTexts,
  expect,
  followLinks,
  runMenuCommand,
  scrollToLastItem,
  selectUser,
  submitComposer,
  submitDialog,
  test,
} from "./fixtures.js";

test("a group goes through invitation, unread messages and exclusion", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const lanNode = await cluster.startMember("Lan", relay);
  const meiNode = await cluster.startMember("Mei", relay);
  const [mei, lan] = [await cluster.openApp(meiNode), await cluster.openApp(lanNode)];
  await followLinks(mei, "Chats");
  await submitDialog(mei, "New group", { "Group name": "Tea growers" });
  await followLinks(mei, "Members");
  await relay.waitForProfiles(lanNode);
  await selectUser(mei, "Invite", "lan");
  await clickButton(mei, "Close");
  await expect(mei.getByText("Invited, has not joined yet")).toBeVisible();

  const badge = lan.locator("nav .badge");
  await followLinks(lan, "Chats");
  await expect(lan.locator("section")).toContainText(/Tea growers.*Mei/);
  await expect(badge).toBeHidden();
  await lanNode.followUser(meiNode);
  await expect(badge).toHaveText("1");
  await clickButton(lan, "Accept");
  await submitComposer(lan, "Hello");
  await followLinks(lan, "Timeline");
  await clickButton(mei, "Back");
  await expect(mei.getByRole("article")).toContainText(/Lan.*Hello/);
  await submitComposer(mei, "Welcome");
  await submitComposer(mei, "We start at six");
  await expect(mei.getByRole("article").last()).toContainText(/six.*Stored elsewhere/);
  await expect(badge).toHaveText("2");
  await followLinks(lan, "Chats", "Tea growers");
  await expect(lan.locator("article .text")).toHaveText(["Hello", "Welcome", "We start at six"]);
  await expect(badge).toBeHidden();

  await followLinks(mei, "Members");
  await clickButton(mei.locator(".item", { hasText: "Lan" }), "More");
  await clickButton(mei, "Remove");
  await expect(mei.locator("dialog p")).toContainText("Lan");
  await clickButton(mei, "Remove");
  await expect(lan.getByText("You were removed")).toBeVisible();
  await expect(lan.getByRole("textbox")).toBeHidden();
  await clickButton(mei, "Back");
  await expect(mei.locator(".event")).toHaveText([/Lan.* joined/, /Mei.* removed .*Lan/]);
  await expect(mei.locator("article .text")).toHaveCount(3);
});

test("a direct conversation with a mirror delivers while the author is offline", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const meiNode = await cluster.startMember("Mei", relay);
  const lanNode = await cluster.startMember("Lan", relay);
  const [mei, lan, operator] = await Promise.all(
    [meiNode, lanNode, relay].map((node) => cluster.openApp(node)),
  );
  await mei.goto(`/#/users/${lanNode.userId}`);
  await clickButton(mei, "Message");
  await submitComposer(mei, "Hello");
  await expect(mei.getByText("waiting for another member to come online")).toBeVisible();
  await submitDialog(mei, "Add a mirror", { "profile link or ID": relay.userId });
  await followLinks(lan, "Chats");
  await clickButton(lan, "Accept");
  await followLinks(operator, "Mirrored groups");
  await expect(operator.getByRole("button", { name: "Stop mirroring" })).toBeVisible();
  await expect(operator.getByRole("button", { name: "New group" })).toHaveCount(0);
  await expect(lan.getByRole("textbox")).toBeVisible();
  await expect(lan.locator("article .text")).toHaveText(["Hello"]);
  await expect
    .poll(async () => (await lanNode.callApi("GET", "/v1/groups")).groups)
    .toMatchObject([{ mirror_ids: [relay.userId] }]);

  await lanNode.stop();
  await submitComposer(mei, "See you at the market");
  await expect(mei.getByRole("article").last()).toContainText(/market.*Stored elsewhere/);
  await meiNode.stop();
  await lanNode.start();
  await expect(lan.getByRole("article").last()).toContainText("See you at the market");
  await expect(operator.getByRole("article")).toHaveCount(0);
});

test("a member who joins by code reads the history, sees its picture, and leaves", async ({
  cluster,
}) => {
  const meiNode = await cluster.startMember("Mei");
  const lanNode = await cluster.startMember("Lan", meiNode);
  const { group_id } = await meiNode.callApi("POST", "/v1/groups", { name: "Market" });
  await meiNode.publishTexts({ group_id }, createTexts("Message", 40));
  const { invite_code } = await meiNode.callApi("POST", `/v1/groups/${group_id}/members`, {
    user_id: lanNode.userId,
  });

  const lan = await cluster.openApp(lanNode);
  await followLinks(lan, "Chats");
  await submitDialog(lan, "Enter code", { "Invite code": invite_code });
  await lanNode.waitForEntries(`group_id=${group_id}`, 40);
  await scrollToLastItem(lan, "Message 39.");
  await expect(lan.getByText("Message 39.")).toBeInViewport();
  const mei = await cluster.openApp(meiNode);
  await followLinks(mei, "Chats", "Market");
  await submitComposer(mei, "Hills", [await createPicture(mei)]);
  await expect(lan.getByAltText("hills.png")).toBeInViewport();

  await followLinks(lan, "Members");
  await submitDialog(lan, "Leave");
  await expect(lan.getByText("You left this group")).toBeVisible();
  await followLinks(lan, "Market");
  await expect(lan.getByAltText("hills.png")).toBeVisible();
  await expect(lan.getByRole("textbox")).toHaveCount(0);
  await submitDialog(lan, "Delete chat");
  await expect(lan.getByText("No chats yet")).toBeVisible();
});

test("a leaver keeps undelivered messages until a dialog has named the loss", async ({
  cluster,
}) => {
  const meiNode = await cluster.startMember("Mei");
  const lanNode = await cluster.startMember("Lan", meiNode);
  await meiNode.createGroup("Market", lanNode);
  const lan = await cluster.openApp(lanNode);
  await followLinks(lan, "Chats", "Market");
  await submitComposer(lan, "Hello");
  await meiNode.stop();
  await submitComposer(lan, "Goodbye");
  await followLinks(lan, "Members");
  await submitDialog(lan, "Leave");
  await followLinks(lan, "Market");
  await expect(lan.getByText("Not delivered: no member")).toBeVisible();
  await expect(lan.getByText("Goodbye")).toBeVisible();
  await submitDialog(lan, "Delete chat");
  await followLinks(lan, "Deleted, but not delivered");
  await expect(lan.getByText("keeps the messages hidden")).toBeVisible();
  await expect(lan.getByText("Goodbye")).toBeHidden();
  await clickButton(lan, "Erase now");
  await expect(lan.getByText("lost for all members")).toBeVisible();
  await expect(lan.locator("main .event")).toHaveCount(0);
  await completeDialog(lan);
  await expect(lan.getByText("keeps the messages hidden")).toBeHidden();
  await followLinks(lan, "Chats");
  await expect(lan.getByText("No chats yet")).toBeVisible();
});

test("the last member is told that leaving ends the group", async ({ cluster }) => {
  const meiNode = await cluster.startMember("Mei");
  const groupId = await meiNode.createGroup("Notes");
  const mei = await cluster.openApp(meiNode);
  await mei.goto(`/#/members/${groupId}`);
  await clickButton(mei, "Leave");
  await expect(mei.locator("dialog")).toContainText("nobody can invite you back");
});

test("Leave and delete removes the chat once a member has its messages", async ({ cluster }) => {
  const meiNode = await cluster.startMember("Mei");
  const lanNode = await cluster.startMember("Lan", meiNode);
  const groupId = await meiNode.createGroup("Market", lanNode);
  const lan = await cluster.openApp(lanNode);
  await followLinks(lan, "Chats", "Market");
  await submitComposer(lan, "Goodbye");
  await followLinks(lan, "Members");
  await submitDialog(lan, "Leave and delete");
  await expect(lan.getByText("No chats yet")).toBeVisible();
  await meiNode.waitForEntries(`group_id=${groupId}`, 1);
});

test("an admin renames, restricts, hides, appoints and admits through a link", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const [meiNode, lanNode, boNode] = await Promise.all(
    ["Mei", "Lan", "Bo"].map((name) => cluster.startMember(name, relay)),
  );
  const group_id = await meiNode.createGroup("Market", lanNode);
  await lanNode.callApi("POST", "/v1/entries", {
    group_id,
    content: { text: "Send me money", author_name: "Mei" },
  });
  await lanNode.publishTexts({ group_id }, ["Spam"]);
  const [mei, lan, bo] = await Promise.all(
    [meiNode, lanNode, boNode].map((node) => cluster.openApp(node)),
  );
  for (const page of [mei, lan]) await page.goto(`/#/groups/${group_id}`);
  await expect(mei.locator("article strong")).toHaveText(["Lan", "Lan"]);
  await runMenuCommand(mei.getByRole("article").first(), "Hide for everyone");
  await expect(lan.locator("article .text")).toHaveText(["Spam"]);
  await expect(lan.getByText("hid one of your messages")).toBeVisible();
  await runMenuCommand(mei.getByRole("article"), "Hide all their messages");
  await expect(mei.getByRole("article")).toHaveCount(0);
  await expect(lan.getByText("An admin has hidden your messages")).toBeVisible();
  await expect(lan.getByRole("textbox")).toBeHidden();
  const { authors } = await meiNode.callApi("GET", `/v1/groups/${group_id}/hidden`);
  await meiNode.callApi("DELETE", `/v1/groups/${group_id}/hidden/authors/${authors[0]}`);
  await expect(lan.getByRole("textbox")).toBeVisible();

  await followLinks(mei, "Members");
  await clickButton(mei, "Manage");
  await submitDialog(mei, "Rename", { "Group name": "Notices" });
  await clickButton(mei, "Manage");
  await submitDialog(mei, "Only admins write");
  await expect(lan.getByRole("heading")).toHaveText("Notices");
  await expect(lan.getByText("Only admins can write")).toBeVisible();
  await runMenuCommand(mei.locator(".item", { hasText: "Lan" }), "Make admin");
  await expect(lan.getByRole("textbox")).toBeVisible();
  await runMenuCommand(mei.locator(".item", { hasText: "Lan" }), "Remove as admin");
  await expect(lan.getByRole("textbox")).toBeHidden();

  await clickButton(mei, "Group link");
  await followLinks(bo, "Chats");
  await submitDialog(bo, "Enter code", {
    "Invite code": await mei.locator("dialog code").innerText(),
  });
  await clickButton(mei, "Close");
  await expect(bo.getByText("You asked to join")).toBeVisible();
  await expect(mei.locator(".card", { hasText: "asks to join" })).toContainText("Bo");
  await clickButton(mei, "Admit");
  await expect(bo.getByText("Only admins can write")).toBeVisible();
});

test("two people who write first get one chat, and its end is shown and deletable", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const nodes = [await cluster.startMember("Mei", relay), await cluster.startMember("Lan", relay)];
  await relay.stop();
  const pages = await Promise.all(nodes.map((node) => cluster.openApp(node)));
  for (const [index, page] of pages.entries()) {
    await followLinks(page, "Chats");
    await selectUser(page, "New chat", nodes[1 - index].userId);
    await submitComposer(page, `First from ${index}`);
  }
  await relay.start();
  const [mei, lan] = pages;
  for (const page of pages) await expect(page.getByRole("article")).toHaveCount(2);
  await followLinks(mei, "Chats");
  await expect(mei.locator(".item strong")).toHaveText(["Lan"]);

  await followLinks(lan, "Members");
  await submitDialog(lan, "Delete chat");
  await expect(lan.getByText("No chats yet")).toBeVisible();
  await followLinks(mei, "Lan");
  await expect(mei.getByText("declined or left")).toBeVisible();
  await submitDialog(mei, "Delete chat");
  await expect(mei.getByText("No chats yet")).toBeVisible();
});

test("a chat opens at the first unread message and is read only as far as it was shown", async ({
  cluster,
}) => {
  const meiNode = await cluster.startMember("Mei");
  const lanNode = await cluster.startMember("Lan", meiNode);
  const group_id = await meiNode.createGroup("Market", lanNode);
  await meiNode.createGroup("Quiet", lanNode);
  await meiNode.publishTexts({ group_id }, createTexts("Old", 20));
  await lanNode.waitForEntries(`group_id=${group_id}`, 20);
  await lanNode.callApi("DELETE", `/v1/unread/${group_id}`);
  await meiNode.restartWithClock(-3600);
  await meiNode.publishTexts({ group_id }, createTexts("New", 45));
  const lan = await cluster.openApp(lanNode);
  const badge = lan.locator("nav .badge");
  await expect(badge).toHaveText("45");
  await followLinks(lan, "Chats");
  await expect(lan.locator(".item").first()).toContainText(/Market.*Mei: New 44\./);

  await followLinks(lan, "Market");
  await expect(lan.locator(".item", { has: lan.getByRole("separator") })).toContainText("New 0.");
  await expect(lan.getByRole("separator")).toBeInViewport();
  await meiNode.publishTexts({ group_id }, ["Arriving"]);
  await lanNode.waitForEntries(`group_id=${group_id}`, 66);
  // Of the 46 unread messages, between 4 and 16 fit on the screen.
  await expect(badge).toHaveText(/^(3\d|4[0-2])$/);
  await expect(lan.getByRole("separator")).toBeInViewport();
  await lan.getByRole("button", { name: "↓ Newest" }).click();
  await expect(lan.getByText("Arriving")).toBeInViewport();
  await expect(badge).toBeHidden();

  await followLinks(lan, "Chats", "Search");
  await lan.getByRole("searchbox").fill("Old 3.");
  await clickButton(lan, "Search");
  await lan
    .locator("article", { hasText: "Old 3." })
    .getByRole("link", { name: "Open chat" })
    .click();
  await expect(lan.locator(".target")).toContainText("Old 3.");
  await expect(lan.locator(".target")).toBeInViewport();
});

test("a delayed message stays unread until the reader has found it", async ({ cluster }) => {
  const meiNode = await cluster.startMember("Mei");
  const lanNode = await cluster.startMember("Lan", meiNode);
  const group_id = await meiNode.createGroup("Market", lanNode);
  await meiNode.stop();
  await lanNode.publishTexts({ group_id }, ["Delayed"]);
  await lanNode.stop();
  await meiNode.start();
  await meiNode.publishTexts({ group_id }, createTexts("Later", 90));
  const mei = await cluster.openApp(meiNode);
  await followLinks(mei, "Chats", "Market");
  await expect(mei.getByText("Later 89.")).toBeInViewport();
  await lanNode.start();
  await expect(mei.locator("nav .badge")).toHaveText("1");
  await expect(mei.getByText("Later 89.")).toBeInViewport();
  await clickButton(mei, "Unread: 1");
  await expect(mei.getByText("Delayed")).toBeInViewport();
  await mei.getByRole("button", { name: "↓ Newest" }).click();
  await expect(mei.locator("nav .badge")).toBeHidden();
});

test("an old invitation is listed above 40 chats", async ({ cluster }) => {
  const meiNode = await cluster.startMember("Mei");
  const lanNode = await cluster.startMember("Lan", meiNode);
  const { group_id } = await meiNode.callApi("POST", "/v1/groups", { name: "Inviting" });
  await meiNode.callApi("POST", `/v1/groups/${group_id}/members`, { user_id: lanNode.userId });
  await expect(() => lanNode.callApi("GET", `/v1/groups/${group_id}`)).toPass();
  for (const name of createTexts("Chat", 40)) await lanNode.createGroup(name);
  const lan = await cluster.openApp(lanNode);
  await followLinks(lan, "Chats");
  await expect(lan.locator(".item").first()).toContainText("Inviting");
});

test("events are in order, and messages seen just before leaving are read", async ({ cluster }) => {
  const meiNode = await cluster.startMember("Mei");
  const lanNode = await cluster.startMember("Lan", meiNode);
  const group_id = await meiNode.createGroup("Market", lanNode);
  for (const name of ["First", "Second"])
    await meiNode.callApi("PATCH", `/v1/groups/${group_id}`, { name });
  await meiNode.publishTexts({ group_id }, createTexts("New", 25));
  await lanNode.waitForEntries(`group_id=${group_id}`, 25);
  const lan = await cluster.openApp(lanNode);
  await followLinks(lan, "Chats", "Second");
  await expect(lan.locator(".event", { hasText: "renamed" })).toHaveText([/First/, /Second/]);
  await lan.locator("main").evaluate(async (main) => {
    main.scrollTo(0, main.scrollHeight);
    await new Promise((resolve) => main.addEventListener("scroll", resolve));
    location.hash = "#/chats";
  });
  await expect.poll(() => lanNode.callApi("GET", "/v1/unread")).toMatchObject({ groups: [] });
});

test("another admin declines one request, admits the rest and lets a bot write", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const [issuer, ...requesters] = await Promise.all(
    [0, 1, 2, 3].map(() => cluster.startNode("--peer", relay.endpoint.listen)),
  );
  const adminNode = await cluster.startMember("Lan", relay);
  const groupId = await issuer.createGroup("Notices", adminNode);
  const path = `/v1/groups/${groupId}`;
  const { code } = await issuer.callApi("POST", `${path}/link`);
  await issuer.callApi("PATCH", path, { only_admins_post: true });
  await issuer.callApi("PUT", `${path}/admins/${adminNode.userId}`);
  await expect.poll(() => adminNode.callApi("GET", path)).toMatchObject({ role: "admin" });
  await issuer.stop();
  for (const [index, node] of requesters.entries()) {
    await node.publishEntry("profile", { name: ["Stranger", "Bot", "Yu"][index] });
    await node.callApi("POST", "/v1/groups/join", { invite_code: code });
  }
  const [admin, stranger] = [
    await cluster.openApp(adminNode),
    await cluster.openApp(requesters[0]),
  ];
  await expect(admin.locator("nav .badge")).toHaveText("3");
  await followLinks(admin, "Chats", "Requests: 3", "View");
  await clickButton(admin.locator(".card", { hasText: "Stranger" }), "Decline");
  await completeDialog(admin);
  await admin.screenshot({ path: "test-results/screenshots/requests.png", caret: "initial" });
  await followLinks(stranger, "Chats", "was declined");
  await submitDialog(stranger, "Delete chat");
  await expect(stranger.getByText("No chats yet")).toBeVisible();

  await submitDialog(admin, "Admit all (2)");
  await runMenuCommand(admin.locator(".item", { hasText: "Bot" }), "Allow to write");
  for (const [index, node] of requesters.slice(1).entries())
    await expect
      .poll(() => node.callApi("GET", path))
      .toMatchObject({ state: "member", role: "member", can_post: index === 0 });
});
