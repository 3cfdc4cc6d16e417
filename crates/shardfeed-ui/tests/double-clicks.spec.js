/** A double click or tap acts once, although its first half moves another button under the pointer. */

import { expect, test } from "./fixtures.js";

/**
 * Double-clicks the first of `buttons`. The second click follows the removal of that button.
 * @param {import("@playwright/test").Locator} buttons
 */
async function clickAcrossRemoval(buttons) {
  const [{ mouse }, buttonCount] = [buttons.page(), await buttons.count()];
  await buttons.first().click();
  await expect(buttons).toHaveCount(buttonCount - 1);
  await expect(buttons.first()).toBeEnabled();
  await mouse.down({ clickCount: 2 });
  await mouse.up({ clickCount: 2 });
}

const FILES = ["a", "b", "c"].map((name) => ({
  name,
  mimeType: "text/plain",
  buffer: Buffer.from(name),
}));

test("a double click shows one hidden author again", async ({ cluster }) => {
  const mei = await cluster.startMember("Mei");
  const authors = [await cluster.startMember("Lan", mei), await cluster.startMember("Bo", mei)];
  const group_id = await mei.createGroup("Market", ...authors);
  const path = `/v1/groups/${group_id}/hidden`;
  for (const { userId } of authors) await mei.callApi("PUT", `${path}/authors/${userId}`, {});
  const page = await cluster.openApp(mei);
  await page.goto(`/#/members/${group_id}`);
  const buttons = page.getByRole("button", { name: "Show again" });
  await expect(buttons).toHaveCount(2);
  await clickAcrossRemoval(buttons);
  await page.waitForTimeout(1000);
  expect((await mei.callApi("GET", path)).authors).toHaveLength(1);
  await buttons.click();
  await expect(buttons).toHaveCount(0);
});

test("a double click removes one file of a draft", async ({ cluster }) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  await page.locator(".composer input[type=file]").setInputFiles(FILES);
  const buttons = page.getByRole("button", { name: "Remove" });
  await expect(buttons).toHaveCount(3);
  await clickAcrossRemoval(buttons);
  expect(await buttons.count()).toBe(2);
});

test("a double tap that the browser counts as two clicks removes one file", async ({ cluster }) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  await page.locator(".composer input[type=file]").setInputFiles(FILES);
  await expect(page.locator(".chosen button")).toHaveCount(3);
  const buttonCount = await page.locator(".chosen").evaluate(async (list) => {
    // Both are created first, so that load does not separate their time stamps.
    const options = { pointerType: "touch", bubbles: true };
    for (const press of [0, 1].map(() => new PointerEvent("pointerdown", options))) {
      const button = list.querySelector("button");
      button?.dispatchEvent(press);
      button?.dispatchEvent(new MouseEvent("click", { detail: 1, bubbles: true }));
      await new Promise((resolve) => setTimeout(resolve, 100));
    }
    return list.querySelectorAll("button").length;
  });
  expect(buttonCount).toBe(2);
});
