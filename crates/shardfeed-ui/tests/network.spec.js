import { clickButton, expect, test } from "./fixtures.js";

test("a device whose relay is down offers to add the relay that is connected", async ({
  cluster,
}) => {
  test.skip(cluster.hasBrowserHost, "a browser device connects only to relays that it dials");
  const relay = await cluster.startNode("--relay");
  const member = await cluster.startMember("Mei", relay);
  await relay.stop();
  await member.publishEntry("posts", { text: "The road is open" });
  const otherRelay = await cluster.startNode("--relay");
  await otherRelay.stop();
  otherRelay.options.push(
    `--public-address=${otherRelay.endpoint.listen}`,
    `--peer=${member.endpoint.listen}`,
  );
  await otherRelay.start();

  const page = await cluster.openApp(member);
  await page.getByRole("link", { name: "No relay" }).click();
  await clickButton(page, "Add this relay");
  await expect(page.getByRole("link", { name: "Up to date" })).toBeVisible();
  await otherRelay.waitForEntries("purpose=posts", 1);
});
