/**
 * Steps: a new browser device adds a second relay and removes the one that served the app. It then links to an account,
 * and the app is opened again. With --control it does not link.
 *
 * Expected (WEB2, SEC5): the removed relay stays removed, as the added one stays added.
 * Got: the device connects to it again, now with the account's follows.
 * Cause: RETAINED_NAMESPACE_PREFIXES (crates/shardfeed-node/src/app/identity/joining.rs) has "peers" but not "removed peers" (540dd18e).
 */

import { Browser, IS_CONTROL, Node, reportFailures, sleep, waitUntil } from "../browser_driver.mjs";

const [origin, other] = [await Node.createRelay("origin"), await Node.createRelay("other")];
const primary = await Node.create("primary", ["--peer", other.address]);
const phone = await Browser.create("phone", origin.appUrl);
await phone.call("POST", "/v1/peers", { address: other.appUrl });
const listAddresses = async () =>
  (await phone.getStatus()).peers.filter((peer) => peer.connected).map((peer) => peer.address);
await waitUntil(async () => (await listAddresses()).length === 2, "both relays are connected");
const address = new URL(origin.appUrl).host;
await phone.call("DELETE", `/v1/peers/${address}`);
if (!IS_CONTROL) {
  const { code } = await primary.call("POST", "/v1/devices/link-codes", {});
  await phone.call("POST", "/v1/devices/join", { code });
  await waitUntil(async () => (await phone.getStatus()).is_linked, "the phone is linked");
  await sleep(3000);
}
await phone.loadApp("#/network");
await sleep(5000);
await reportFailures(
  "removed relays that are connected",
  Number((await listAddresses()).includes(address)),
);
