import {
  clickButton,
  createPicture,
  expect,
  followLinks,
  submitComposer,
  submitDialog,
  test,
} from "./fixtures.js";

test("a group goes through invitation, unread messages and exclusion", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const lanNode = await cluster.startMember("Lan", relay);
  const [mei, lan] = [
    await cluster.openApp(await cluster.startMember("Mei", relay)),
    await cluster.openApp(lanNode),
  ];
  await followLinks(mei, "Chats");
  await submitDialog(mei, "New group", { "Group name": "Tea growers" });
  await followLinks(mei, "Members");
  await submitDialog(mei, "Invite", { "Profile link": ` ${lanNode.userId.toUpperCase()} ` });
  await clickButton(mei, "Close");

  const badge = lan.locator("nav .badge");
  await expect(badge).toHaveText("1");
  await followLinks(lan, "Chats");
  await clickButton(lan, "Accept");
  await submitComposer(lan, "Hello");
  await followLinks(lan, "Timeline");
  await followLinks(mei, "Back");
  await expect(mei.getByRole("article")).toContainText(/Lan.*Hello/);
  await submitComposer(mei, "Welcome");
  await submitComposer(mei, "We start at six");
  await expect(mei.getByRole("article").last()).toContainText(/six.*Stored elsewhere/);
  await expect(badge).toHaveText("2");
  await followLinks(lan, "Chats", "Tea growers");
  await expect(lan.locator("article .text")).toHaveText(["Hello", "Welcome", "We start at six"]);
  await expect(badge).toBeHidden();

  await followLinks(mei, "Members");
  await submitDialog(mei, "Remove");
  await expect(lan.getByText("You were removed")).toBeVisible();
  await expect(lan.getByRole("textbox")).toBeHidden();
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
  await submitDialog(mei, "Add a mirror", { "Profile link": relay.userId });
  await clickButton(mei, "Close");
  for (const page of [operator, lan]) {
    await followLinks(page, "Chats");
    await clickButton(page, "Accept");
  }
  await expect(lan.getByRole("textbox")).toBeVisible();

  await lanNode.stop();
  await submitComposer(mei, "See you at the market");
  await expect(mei.getByRole("article")).toContainText("Stored elsewhere");
  await meiNode.stop();
  await lanNode.start();
  await expect(lan.getByRole("article")).toContainText("See you at the market");
  await expect(operator.getByRole("article")).toHaveCount(0);
});

test("a member who joins by code opens at the newest message, sees its picture, and leaves", async ({
  cluster,
}) => {
  const meiNode = await cluster.startMember("Mei");
  const lanNode = await cluster.startMember("Lan", meiNode);
  const { group_id } = await meiNode.callApi("POST", "/v1/groups", { name: "Market" });
  const entries = Array.from({ length: 40 }, (_, index) => ({
    group_id,
    content: { text: `Message ${index}` },
  }));
  await meiNode.callApi("POST", "/v1/entries/batch", { entries });
  const { invite_code } = await meiNode.callApi("POST", `/v1/groups/${group_id}/members`, {
    user_id: lanNode.userId,
  });

  const lan = await cluster.openApp(lanNode);
  await followLinks(lan, "Chats");
  await submitDialog(lan, "Enter code", { "Invite code": invite_code });
  await expect(lan.getByText("Message 39")).toBeInViewport();
  const mei = await cluster.openApp(meiNode);
  await followLinks(mei, "Chats", "Market");
  await submitComposer(mei, "Hills", [await createPicture(mei)]);
  await expect(lan.getByAltText("hills.png")).toBeInViewport();

  await followLinks(lan, "Members");
  await submitDialog(lan, "Leave");
  await expect(lan.getByText("You left this group")).toBeVisible();
});
