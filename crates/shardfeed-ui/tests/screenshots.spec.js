import { createPicture, expect, PHONE_VIEWPORT, submitComposer, test } from "./fixtures.js";

const VIEWPORTS = {
  narrow: { width: 320, height: 600 },
  phone: PHONE_VIEWPORT,
  desktop: { width: 1280, height: 780 },
};

test("every screen fits its viewport; screenshots are saved in test-results/screenshots", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const mei = await cluster.startMember("Mei 阿梅", relay);
  const lan = await cluster.startMember("Lan 小兰", relay);
  await Promise.all([mei.followUser(lan), lan.followUser(mei)]);
  const { entry_id } = await lan.publishEntry("posts", {
    text: "The bridge is open again. 桥通了！",
  });
  await mei.publishEntry("likes", { target: entry_id });
  await mei.publishEntry("posts", { text: "太好了，谢谢！", reply_to: entry_id });

  const { group_id } = await mei.callApi("POST", "/v1/groups", { name: "茶农 Tea growers" });
  await lan.callApi(
    "POST",
    "/v1/groups/join",
    await mei.callApi("POST", `/v1/groups/${group_id}/members`, { user_id: lan.userId }),
  );
  const texts = [
    "明早六点开始采茶。",
    "好的，我带竹篓来。",
    "Can anyone lend a scale?",
    "我家有一台，明天带上。",
  ];
  for (const [index, text] of texts.entries()) {
    const [author, reader] = index % 2 === 0 ? [mei, lan] : [lan, mei];
    await author.callApi("POST", "/v1/entries", { group_id, content: { text } });
    await expect
      .poll(async () => (await reader.callApi("GET", `/v1/entries?group_id=${group_id}`)).entries)
      .toHaveLength(index + 1);
  }

  for (const node of [mei, lan]) {
    await expect
      .poll(async () => (await node.callApi("GET", `/v1/timeline?group_id=${group_id}`)).entries)
      .toMatchObject(texts.map(() => ({ stored_elsewhere: true })));
  }

  const pages = { en: await cluster.openApp(mei), zh: await cluster.openApp(lan, "zh-CN") };
  await submitComposer(pages.en, "Mist on the upper terraces this morning.", [
    await createPicture(pages.en),
  ]);
  /** The route of each screen, and an element that appears once its data has loaded. */
  const screens = {
    timeline: ".picture img",
    [`posts/${entry_id}`]: ".replies article",
    [`users/${lan.userId}`]: "article",
    chats: "a.card",
    [`groups/${group_id}`]: ".composer",
    [`members/${group_id}`]: ".avatar",
    notifications: ".item",
    people: ".avatar",
    storage: "section",
    devices: "section",
    settings: ".avatar",
    network: ".card .synced",
  };
  for (const [language, page] of Object.entries(pages)) {
    for (const [route, selector] of Object.entries(screens)) {
      await page.goto(`/#/${route.replace("timeline", "")}`);
      await page.locator(selector).first().waitFor();
      for (const [size, viewport] of Object.entries(VIEWPORTS)) {
        await page.setViewportSize(viewport);
        const name = `${route.split("/")[0]}-${language}-${size}`;
        await page.screenshot({ path: `test-results/screenshots/${name}.png` });
        const overflows = await page
          .locator("html, main")
          .evaluateAll((elements) =>
            elements.map((element) => element.scrollWidth - element.clientWidth),
          );
        expect(overflows, name).toEqual([0, 0]);
      }
    }
  }
});
