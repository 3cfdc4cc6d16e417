import {
  clickButton,
  createTexts,
  expect,
  followLinks,
  runMenuCommand,
  scrollToLastItem,
  submitComposer,
  submitDialog,
  test,
} from "./fixtures.js";

test("a one-sided follow by QR code delivers posts, replies, likes and deletions live", async ({
  cluster,
}) => {
  const meiNode = await cluster.startMember("Mei");
  const lanNode = await cluster.startMember("Lan", meiNode);
  const [mei, lan] = [await cluster.openApp(meiNode), await cluster.openApp(lanNode)];

  await followLinks(mei, "Settings");
  await clickButton(mei, "Share link");
  const buffer = await mei.locator(".qr-code[src]").screenshot({ caret: "initial" });
  await followLinks(lan, "People");
  await lan
    .locator("input[accept]")
    .setInputFiles({ name: "photo.png", mimeType: "image/png", buffer });
  await expect(lan.getByRole("searchbox")).toHaveValue(
    await mei.locator("dialog code").innerText(),
  );
  await clickButton(lan, "Search");
  await expect(lan.getByRole("heading")).toHaveText("Profile");
  await expect(lan.locator(".card strong")).toHaveText("Mei");
  await clickButton(lan, "Follow");
  await followLinks(lan, "Timeline");

  await meiNode.restartWithClock(86_400);
  await mei.goto("/#/");
  await submitComposer(mei, "The bridge is open");
  await clickButton(lan, "Like (0)");
  await expect(mei.getByRole("button", { name: "Like (1)", pressed: false })).toBeVisible();
  await clickButton(lan, "Like (1)");
  await expect(mei.getByRole("button", { name: "Like (0)" })).toBeVisible();

  await followLinks(lan, "Replies (0)");
  await expect(lan.getByText("No replies have")).toBeVisible();
  await submitComposer(lan, "Good news");
  await expect(mei.getByRole("link", { name: "Replies (1)" })).toBeVisible();
  await followLinks(mei, "Activity");
  await expect(mei.locator(".item")).toHaveText([
    /Lan.*replied to you.*Good news/,
    /Lan.*started following/,
  ]);
  await expect(mei.locator("nav .badge")).toBeHidden();
  await followLinks(mei, "Good news");
  await expect(mei.locator("article .text")).toHaveText(["The bridge is open", "Good news"]);
  await runMenuCommand(mei.getByRole("article").first(), "Delete");
  await expect(lan.getByText("This post was deleted")).toBeVisible();
});

test("a new member finds a neighbour on the relay and reads a thread of strangers", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const [meiNode, lanNode, node] = await Promise.all(
    ["阿梅", "Lan", "Yu"].map((name) => cluster.startMember(name, relay)),
  );
  const { entry_id } = await meiNode.publishEntry("posts", { text: "Question" });
  await lanNode.followUser(meiNode);
  await lanNode.waitForEntries("purpose=posts", 1);
  await relay.waitForProfiles(meiNode, lanNode);
  await meiNode.stop();
  for (const text of ["First", "Second"])
    await lanNode.publishEntry("posts", { text, reply_to: entry_id });

  const page = await cluster.openApp(node);
  await followLinks(page, "Find people");
  await expect(page.locator(".card strong")).toHaveCount(2);
  await page.getByRole("searchbox").fill(node.userId);
  await clickButton(page, "Search");
  await expect(page.locator(".card strong")).toHaveText(["Yu"]);
  await expect(page.getByRole("button", { name: "Follow" })).toHaveCount(0);
  await clickButton(page, "Back");
  await page.getByRole("searchbox").fill("梅");
  await clickButton(page, "Search");
  await expect(page.locator(".card strong")).toHaveText(["阿梅"]);
  await clickButton(page, "Follow");
  await followLinks(page, "Timeline", "Replies");
  await expect(page.locator("article .text")).toHaveText(["Question", "First", "Second"]);
  await clickButton(page, "Back");
  await expect(page.locator("article .text")).toHaveText(["Question"]);
});

test("the timeline keeps the reader's position across a thread and arriving posts", async ({
  cluster,
}) => {
  const author = await cluster.startMember("Mei");
  await author.publishTexts({ purpose: "posts" }, createTexts("Post", 320));
  const reader = await cluster.startMember("Lan", author);
  await reader.followUser(author);
  await reader.waitForEntries("purpose=posts", 320);
  const page = await cluster.openApp(reader);
  const post = page.locator("article", { hasText: "Post 20." });
  await scrollToLastItem(page, "Post 0.");
  await post.evaluate((element) => element.scrollIntoView({ block: "center" }));
  const measureTop = async () => Math.round((await post.boundingBox())?.y ?? 0);
  const top = await measureTop();

  await post.getByRole("link", { name: "Replies" }).click();
  await expect(page.getByRole("article")).toHaveCount(1);
  await page.evaluate(() => history.back());
  await expect.poll(measureTop).toBe(top);
  await author.publishTexts({ purpose: "posts" }, createTexts("Newer", 100));
  await expect(page.getByText("Newer 0.")).toBeAttached();
  expect(Math.abs((await measureTop()) - top)).toBeLessThan(2);
  await clickButton(page, "Show new posts");
  await expect(page.getByText("Newer 99.")).toBeInViewport();
});

test("links are clickable, long posts collapse, and a name is found as a person", async ({
  cluster,
}) => {
  const node = await cluster.startMember("Mei");
  const text = `见https://example.org/a?b=1。javascript:alert(1)${"\nline".repeat(30)}\nThe end`;
  await node.publishEntry("posts", { text });
  await node.publishEntry("posts", { text: "Mei was here" });
  const page = await cluster.openApp(node);
  await expect(page.locator(".text a")).toHaveAttribute("href", "https://example.org/a?b=1");
  const measureHeight = async () => (await page.locator(".text").last().boundingBox())?.height;
  expect(await measureHeight()).toBeLessThan(250);
  await clickButton(page, "Show all");
  await expect.poll(measureHeight).toBeGreaterThan(700);

  await followLinks(page, "Search");
  await page.getByRole("searchbox").fill("mei");
  await clickButton(page, "Search");
  await expect(page.locator(".item")).toHaveCount(2);
  await expect(page.locator(".item").first().getByRole("button")).toHaveCount(0);
  await expect(page.locator("article .text")).toHaveText(["Mei was here"]);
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
  await expect(page.getByRole("article").first()).toContainText("Post 33");
  await expect(page.getByRole("textbox")).toBeFocused();
  await scrollToLastItem(page, "明早六点开始采茶。");
  await expect(page.getByRole("article")).toHaveCount(35);

  await followLinks(page, "Search");
  await page.getByRole("searchbox").fill("采茶");
  await clickButton(page, "Search");
  await expect(page.locator("article .text")).toHaveText(["明早六点开始采茶。"]);

  await followLinks(page, "Mei");
  await submitDialog(page, "Block");
  await followLinks(page, "Timeline");
  await expect(page.getByText("No posts yet")).toBeVisible();
  await followLinks(page, "Settings", "Blocked people", "Mei");
  await expect(page.getByRole("heading")).toHaveText("Profile");
  await submitDialog(page, "Unblock");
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

test("a reader at the top stays with the newest post through a catch-up", async ({ cluster }) => {
  const author = await cluster.startMember("Mei");
  await author.publishTexts({ purpose: "posts" }, createTexts("Old", 10));
  const reader = await cluster.startMember("Lan", author);
  await reader.followUser(author);
  const page = await cluster.openApp(reader);
  await expect(page.getByText("Old 9.")).toBeInViewport();
  await author.publishTexts({ purpose: "posts" }, createTexts("New", 80));
  await expect(page.getByText("New 79.")).toBeInViewport();
  await expect(page.locator("main")).toHaveJSProperty("scrollTop", 0);
});

test("a like fetches only the posts around it, however far the reader has scrolled", async ({
  cluster,
}) => {
  const postCount = Number(process.env.POST_COUNT ?? 500);
  const node = await cluster.startMember("Mei");
  const texts = createTexts("Post", postCount);
  while (texts.length > 0) await node.publishTexts({ purpose: "posts" }, texts.splice(0, 1000));
  const page = await cluster.openApp(node);
  await scrollToLastItem(page, "Post 0.");
  /** @type {number[]} */
  const limits = [];
  page.on("request", (request) => {
    const { pathname, searchParams } = new URL(request.url());
    if (pathname === "/v1/timeline") limits.push(Number(searchParams.get("limit")));
  });
  const button = page.locator("article [aria-pressed]").last();
  const durationMs = await button.evaluate((/** @type {HTMLElement} */ element) => {
    const startTime = performance.now();
    element.click();
    return new Promise((resolve) =>
      new MutationObserver(() => resolve(performance.now() - startTime)).observe(element, {
        attributeFilter: ["aria-pressed"],
      }),
    );
  });
  console.log(`a like among ${postCount} posts took ${Math.round(durationMs)} ms`);
  expect(Math.max(...limits)).toBe(30);
  expect(await page.locator("article").count()).toBeLessThan(400);

  const [distant] = (
    await node.callApi("GET", "/v1/timeline?order=oldest&limit=200")
  ).entries.slice(-1);
  await node.publishEntry("likes", { target: distant.entry_id });
  const post = page.locator(`[data-key="${distant.entry_id}"]`);
  await post.scrollIntoViewIfNeeded();
  await expect(post.locator("[aria-pressed=true]")).toBeVisible();
  await clickButton(page, "↑ Newest");
  await expect(page.getByText(`Post ${postCount - 1}.`)).toBeInViewport();
});

test("a direct reply opens on the screen below a long post", async ({ cluster }) => {
  const node = await cluster.startMember("Mei");
  const uploads = [1, 2, 3].map((index) => node.callApi("POST", "/v1/blobs", { index }));
  const attachments = (await Promise.all(uploads)).map(({ blob_id }) => ({
    blob_id,
    media_type: "image/png",
    size: 2e6,
  }));
  const post = await node.publishEntry("posts", { text: "line\n".repeat(9), attachments });
  const reply = await node.publishEntry("posts", { text: "The answer", reply_to: post.entry_id });
  const page = await cluster.openApp(node);
  await page.goto(`/#/posts/${reply.entry_id}`);
  await expect(page.getByText("The answer")).toBeInViewport();
});
