/**
 * Steps: a browser device is the primary of a laptop. The laptop is lost, and while it is cut off from the relay its
 * holder publishes, through the API, a post with the content {"text": "late post", "name": {"toString": 0}}, which a
 * follower stores. The owner revokes the laptop, the follower brings the post to the relay, and the owner opens
 * Settings > Devices. With --control the field "name" is a string.
 *
 * Expected: DEV5 and WEB1. The screen lists the late post with its Keep and Delete buttons.
 * Got: rendering throws "TypeError: Cannot convert object to primitive value", and no late entry can be reviewed.
 * Cause: crates/shardfeed-cli/web/static/js/views/devices.js, describeLateEntry, calls String() on content.name, which
 * may hold any JSON, instead of readString.
 */

import {
  Browser,
  IS_CONTROL,
  Node,
  pollUntil,
  reportFailures,
  waitUntil,
} from "../browser_driver.mjs";

const relay = await Node.createRelay("relay");
const phone = await Browser.create("phone", relay.appUrl);
const { code } = await phone.call("POST", "/v1/devices/link-codes", {});
const laptop = await Node.create("laptop", ["--peer", relay.address, "--link", code]);
await waitUntil(async () => (await laptop.getStatus()).is_linked, "the laptop is linked");
const { device_id } = await laptop.getStatus();
await laptop.publish("first post");
await waitUntil(
  async () => (await phone.listTexts()).includes("first post"),
  "the first post arrives",
);
await laptop.stop();
await phone.call("DELETE", `/v1/devices/${device_id}`);

const follower = await Node.create("follower");
await follower.call("PUT", `/v1/follows/${phone.userId}`, {});
laptop.flags = ["--peer", follower.address];
await laptop.start();
await laptop.publish("other late post");
const content = { text: "late post", name: IS_CONTROL ? "name" : { toString: 0 } };
await laptop.call("POST", "/v1/entries", { purpose: "posts", content });
await waitUntil(
  async () => (await follower.listTexts()).includes("late post"),
  "the follower has the post",
);
await laptop.stop();
await follower.call("POST", "/v1/peers", { address: relay.address });
await waitUntil(
  async () => (await phone.call("GET", "/v1/late-entries")).entries.length === 2,
  "2 entries are late",
);

await phone.loadApp("#/devices");
const countButtons = () => phone.page.getByRole("button", { name: "Delete", exact: true }).count();
await pollUntil(async () => (await countButtons()) === 2, 15);
console.log([...new Set(phone.consoleLines.filter((line) => line.startsWith("uncaught")))]);
await reportFailures("late posts that the screen does not list", 2 - (await countButtons()));
