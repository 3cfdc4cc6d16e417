import {
  clickButton,
  createPicture,
  expect,
  followLinks,
  submitComposer,
  submitDialog,
  test,
} from "./fixtures.js";

test("a follow by QR code delivers posts, replies, likes and deletions live", async ({
  cluster,
}) => {
  const meiNode = await cluster.startMember("Mei");
  const lanNode = await cluster.startMember("Lan", meiNode);
  const [mei, lan] = [await cluster.openApp(meiNode), await cluster.openApp(lanNode)];

  await followLinks(mei, "Settings");
  await clickButton(mei, "Share link");
  const buffer = await mei.locator(".qr-code[src]").screenshot();
  await followLinks(lan, "People");
  await lan
    .locator("input[accept]")
    .setInputFiles({ name: "photo.png", mimeType: "image/png", buffer });
  await expect(lan.getByLabel("Profile link")).toHaveValue(
    await mei.locator("dialog code").innerText(),
  );
  await clickButton(lan, "Follow");
  await followLinks(lan, "Timeline");

  await mei.goto(`/#/users/${lanNode.userId}`);
  await clickButton(mei, "Follow");
  await followLinks(mei, "Timeline");
  await submitComposer(mei, "The bridge is open");
  await clickButton(lan, "Like (0)");
  await expect(mei.getByRole("button", { name: "Like (1)", pressed: false })).toBeVisible();
  await clickButton(lan, "Like (1)");
  await expect(mei.getByRole("button", { name: "Like (0)" })).toBeVisible();

  await followLinks(lan, "Replies (0)");
  await expect(lan.getByText("No replies yet")).toBeVisible();
  await submitComposer(lan, "Good news");
  await followLinks(mei, "Replies (1)");
  await expect(mei.locator("article .text")).toHaveText(["The bridge is open", "Good news"]);
  await submitDialog(mei, "Delete");
  await expect(lan.getByText("This post was deleted")).toBeVisible();
});

test("a follower sees a picture", async ({ cluster }) => {
  const author = await cluster.startMember("Mei");
  const follower = await cluster.startMember("Lan", author);
  await follower.followUser(author);
  const page = await cluster.openApp(author);
  await submitComposer(page, "Hills", [await createPicture(page)]);
  await expect((await cluster.openApp(follower)).getByAltText("hills.png")).toHaveJSProperty(
    "naturalWidth",
    720,
  );
});

test("the timeline pages, search finds Chinese words, and a block hides the author", async ({
  cluster,
}) => {
  const author = await cluster.startMember("Mei");
  await author.publishEntry("posts", { text: "明早六点开始采茶。" });
  for (let index = 0; index < 34; index++)
    await author.publishEntry("posts", { text: `Post ${index}` });
  const follower = await cluster.startMember("Lan", author);
  const page = await cluster.openApp(follower);
  await page.getByRole("textbox").fill("A draft");
  await follower.followUser(author);
  await expect(page.getByRole("article")).toHaveCount(30);
  await expect(page.getByRole("article").first()).toContainText("Post 33");
  await expect(page.getByRole("textbox")).toBeFocused();
  await clickButton(page, "Show more");
  await expect(page.getByRole("article")).toHaveCount(35);

  await followLinks(page, "Search");
  await page.getByRole("searchbox").fill("采茶");
  await clickButton(page, "Search");
  await expect(page.locator("article .text")).toHaveText(["明早六点开始采茶。"]);

  await followLinks(page, "Mei");
  await submitDialog(page, "Block");
  await followLinks(page, "Timeline");
  await expect(page.getByText("No posts yet")).toBeVisible();
  await followLinks(page, "Settings", "Blocked people", author.userId.slice(0, 8));
  await clickButton(page, "Unblock");
  await expect(page.getByRole("button", { name: "Block", exact: true })).toBeVisible();
});

// The process tests produce real forks. This one sets the flag in the node's responses.
test("a forked log is shown with a warning", async ({ cluster }) => {
  const node = await cluster.startMember("Mei");
  const { log_id } = await node.publishEntry("posts", { text: "Before the fork" });
  const [entry] = (await node.callApi("GET", "/v1/timeline")).entries;
  const page = await cluster.openApp(node);
  await page.route("**/v1/timeline?*", (route) =>
    route.fulfill({ json: { entries: [{ ...entry, forked: true }] } }),
  );
  await page.route("**/v1/forks?*", (route) =>
    route.fulfill({ json: { forks: [{ log_id, author: node.userId, sequence: 2 }] } }),
  );
  await page.reload();
  await expect(page.getByRole("article")).toContainText("two conflicting versions");
  await followLinks(page, "View");
  await expect(page.locator("main")).toContainText(/Mei.*from entry 2 on/);
});
