import { expect, followLinks, submitDialog, test } from "./fixtures.js";

test("a recovered device names the user that it refuses, and joins on request", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const phone = await cluster.startNode("--peer", relay.endpoint.listen);
  const member = await cluster.startMember("Lan", relay);
  const { phrase } = await phone.callApi("GET", "/v1/recovery-phrase");
  const groupId = await phone.createGroup("Tea growers", member);
  await member.publishTexts({ group_id: groupId }, ["History"]);
  await member.stop();
  await phone.callApi("DELETE", `/v1/groups/${groupId}/members/${member.userId}`);
  // The relay stores the keyring's entry about the exclusion before it confirms a later post.
  await phone.publishEntry("posts", { text: "Last post" });
  await expect
    .poll(() => phone.callApi("GET", "/v1/timeline"))
    .toMatchObject({ entries: [{ stored_elsewhere: true }] });
  await phone.stop();

  const recovered = await cluster.startNode("--peer", relay.endpoint.listen);
  const page = await cluster.openApp(recovered);
  await submitDialog(page, "I already have an account", { "Link code or recovery phrase": phrase });
  await followLinks(page, "Chats", "Tea growers");
  await member.start();
  await expect(page.getByText("had left or been removed")).toContainText(member.userId.slice(0, 8));
  await submitDialog(page, "Join through this user");
  await expect(page.getByRole("article")).toContainText("History");
});
