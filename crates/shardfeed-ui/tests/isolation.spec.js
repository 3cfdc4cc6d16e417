import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { expect, followLinks, PHONE_VIEWPORT, submitComposer, test } from "./fixtures.js";

const MARKUP = "<img src=x onerror=alert(1)>";

test("markup and malformed content are shown as text", async ({ cluster }) => {
  const node = await cluster.startMember(MARKUP);
  const { blob_id } = await node.callApi("POST", "/v1/blobs", {});
  const attachments = [null, 7, { blob_id: "../status" }, { blob_id, name: MARKUP, size: "large" }];
  await node.publishEntry("posts", { text: { nested: true }, reply_to: [], attachments });
  await node.publishEntry("posts", { text: `${MARKUP}${"w".repeat(300)}` });
  await node.callApi("POST", "/v1/groups", { name: MARKUP });

  const page = await cluster.openApp(node);
  await expect(page.locator("article strong")).toHaveText([MARKUP, MARKUP]);
  await expect(page.locator("article .text")).toContainText([MARKUP]);
  await expect(page.locator(".attachment bdi")).toHaveText([MARKUP]);
  await expect(page.locator("main")).toHaveJSProperty("scrollWidth", PHONE_VIEWPORT.width);
  await followLinks(page, "Chats");
  await expect(page.locator("a.card strong")).toHaveText(MARKUP);
});

test("uploaded HTML and SVG files are downloaded, never rendered", async ({ cluster }) => {
  const node = await cluster.startMember("Mei");
  const page = await cluster.openApp(node);
  const buffer = Buffer.from(
    '<svg xmlns="http://www.w3.org/2000/svg"><script>localStorage.setItem("executed", "yes")</script></svg>',
  );
  const files = Object.entries({
    "a.html": "text/html",
    "b.svg": "image/svg+xml",
    "c.png": "image/png",
  }).map(([name, mimeType]) => ({ name, mimeType, buffer }));
  await submitComposer(page, "Files", files);
  for (const { name } of files) {
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      page.locator("button.attachment", { hasText: name }).click(),
    ]);
    expect(download.suggestedFilename()).toBe(name);
    expect(await readFile(await download.path())).toEqual(buffer);
  }
  await expect(page.locator("article img")).toHaveCount(0);
  expect(await page.evaluate(() => localStorage.getItem("executed"))).toBeNull();

  const [entry] = (await node.callApi("GET", "/v1/timeline")).entries;
  const path = `/v1/blobs/${entry.content.attachments[0].blob_id}`;
  const response = await page.request.get(path, {
    headers: { authorization: `Bearer ${node.endpoint.token}` },
  });
  expect(response.headers()).toMatchObject({
    "content-type": "application/octet-stream",
    "content-security-policy": expect.stringContaining("sandbox"),
  });
  expect((await page.goto(path))?.status()).toBe(401);
});

test("a page from another origin cannot call the API or sign the user out", async ({ cluster }) => {
  const node = await cluster.startMember("Mei");
  const page = await cluster.openApp(node);
  const server = createServer((_, response) => response.end("Another site")).listen(0, "127.0.0.1");
  await once(server, "listening");
  await page.goto(
    `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`,
  );
  server.close();

  const results = await page.evaluate(async ({ url, token }) => {
    const request = {
      method: "POST",
      body: JSON.stringify({ purpose: "posts", content: { text: "cross-origin" } }),
    };
    const requests = [
      fetch(`${url}/v1/status`, { credentials: "include" }),
      fetch(`${url}/v1/entries`, { ...request, mode: "no-cors", credentials: "include" }),
      fetch(`${url}/v1/entries`, { ...request, headers: { authorization: `Bearer ${token}` } }),
    ];
    return (await Promise.allSettled(requests)).map((result) => result.status);
  }, node.endpoint);
  expect(results).toEqual(["rejected", "rejected", "rejected"]);

  await page.goto("/#token=incorrect");
  await expect(page.getByText("No posts yet")).toBeVisible();
  await page.evaluate(() => localStorage.clear());
  await page.reload();
  await expect(page.getByText("not signed in")).toBeVisible();
});
