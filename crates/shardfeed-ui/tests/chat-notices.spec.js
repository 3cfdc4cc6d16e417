import { expect, submitComposer, submitDialog, test } from "./fixtures.js";

test("a chat with a blocked partner says so and offers to unblock", async ({ cluster }) => {
  const lanNode = await cluster.startMember("Lan");
  const meiNode = await cluster.startMember("Mei", lanNode);
  const user_id = lanNode.userId;
  const { group_id } = await meiNode.callApi("POST", "/v1/groups/direct", { user_id });
  const mei = await cluster.openApp(meiNode);
  await mei.goto(`/#/groups/${group_id}`);
  await expect(mei.getByRole("textbox")).toBeVisible();
  await meiNode.callApi("PUT", `/v1/blocks/${user_id}`, {});
  await expect(mei.getByText("You blocked this person")).toBeVisible();
  await expect(mei.getByRole("textbox")).toBeHidden();
  await submitDialog(mei, "Unblock");
  await submitComposer(mei, "Hello");
  await expect(mei.getByRole("article")).toContainText("Hello");
});

test("a member is told when the relay stops mirroring", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const meiNode = await cluster.startMember("Mei", relay);
  const lanNode = await cluster.startMember("Lan", relay);
  const group_id = await meiNode.createGroup("Tea growers", lanNode);
  const path = `/v1/groups/${group_id}`;
  await meiNode.callApi("POST", `${path}/mirrors`, { user_id: relay.userId });
  const lan = await cluster.openApp(lanNode);
  await lan.goto(`/#/groups/${group_id}`);
  await submitComposer(lan, "Hello");
  await expect(lan.getByRole("article")).toContainText("Stored elsewhere");
  await expect
    .poll(async () => JSON.stringify(await lanNode.callApi("GET", `${path}/members`)))
    .toContain('"mirror_state":"active"');
  await meiNode.stop();
  await relay.callApi("POST", `${path}/leave`);
  await expect(lan.getByText("declined or stopped holding this chat")).toBeVisible();
  await expect(lan.getByRole("button", { name: "Add a mirror" })).toBeHidden();
  await expect(lan.getByRole("article")).toContainText("Sent, copy unconfirmed");
});

test("an admin admits all invitees of a removed admin at once", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const meiNode = await cluster.startMember("Mei", relay);
  const lanNode = await cluster.startMember("Lan", relay);
  const group_id = await meiNode.createGroup("Tea growers", lanNode);
  const path = `/v1/groups/${group_id}`;
  await meiNode.callApi("PUT", `${path}/admins/${lanNode.userId}`, {});
  await expect.poll(() => lanNode.callApi("GET", path)).toMatchObject({ role: "admin" });
  const invitees = [await cluster.startNode(), await cluster.startNode()];
  await relay.stop();
  await meiNode.callApi("DELETE", `${path}/members/${lanNode.userId}`);
  for (const { userId } of invitees)
    await lanNode.callApi("POST", `${path}/members`, { user_id: userId });
  await relay.start();
  await expect
    .poll(() => meiNode.callApi("GET", path), { timeout: 30_000 })
    .toMatchObject({ undecided_count: 2 });
  const mei = await cluster.openApp(meiNode);
  await mei.goto(`/#/members/${group_id}`);
  await submitDialog(mei, "Admit all who were invited (2)");
  await expect
    .poll(() => meiNode.callApi("GET", path))
    .toMatchObject({ undecided_count: 0, member_count: 3 });
});
