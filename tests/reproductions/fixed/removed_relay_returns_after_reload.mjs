/**
 * Steps: a browser device adds a second relay, and under Settings > Network removes the one that served the app. The dialog says
 * "This device stops connecting to ADDRESS. You need its address to add it again." The app is then opened again.
 * With --control the second relay is removed instead.
 *
 * Expected: WEB2, SEC5. The removed relay stays removed, or the app does not offer to remove it.
 * Got: the device connects to it again as its relay, which thus sees its follows and searches.
 * Cause: crates/shardfeed-web/src/driver.rs, start_device, configures the origin's relay at each start, and remove_peer in
 * crates/shardfeed-node/src/engine/peers.rs stores no removal. A native node edits config.toml instead.
 */

import { Browser, IS_CONTROL, Node, reportFailures, sleep, waitUntil } from "../browser_driver.mjs";

const [origin, other] = [await Node.createRelay("origin"), await Node.createRelay("other")];
const phone = await Browser.create("phone", origin.appUrl);
await phone.call("POST", "/v1/peers", { address: other.appUrl });
const listAddresses = async () =>
  (await phone.getStatus()).peers.filter((peer) => peer.connected).map((peer) => peer.address);
await waitUntil(async () => (await listAddresses()).length === 2, "both relays are connected");
const address = new URL((IS_CONTROL ? other : origin).appUrl).host;
await phone.loadApp("#/network");
const card = phone.page.locator(".card", {
  has: phone.page.locator("strong", { hasText: address }),
});
await card.getByRole("button", { name: "Remove" }).click();
await sleep(1000);
await phone.page.locator("dialog button.primary").click();
await waitUntil(async () => !(await listAddresses()).includes(address), "the relay is removed");
await phone.loadApp("#/network");
await sleep(5000);
await reportFailures(
  "removed relays that are connected",
  Number((await listAddresses()).includes(address)),
);
