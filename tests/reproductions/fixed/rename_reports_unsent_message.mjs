/**
 * Steps: a member's only message in a chat is stored elsewhere. Offline, the member edits the profile's name and opens the chat.
 * With --control only the description changes.
 *
 * Expected: WEB2. The chat does not claim that a message is unsent.
 * Got: below the message, marked "Stored elsewhere", it says "Your message is only on this device". So does every other chat.
 * Cause: crates/shardfeed-node/src/app/membership/views.rs, find_waiting_reason, also counts the annotation with the name, and
 * crates/shardfeed-ui/static/js/views/conversation.js, WaitingNotice, describes `delivery` as a message.
 */

import { Browser, IS_CONTROL, Node, reportFailures, sleep, waitUntil } from "../browser_driver.mjs";

const relay = await Node.createRelay("relay");
const admin = await Node.create("admin", ["--peer", relay.address]);
const phone = await Browser.create("phone", relay.appUrl);
const { group_id } = await admin.call("POST", "/v1/groups", {
  name: "tea growers",
  mirror_ids: [relay.userId],
});
const { invite_code } = await admin.call("POST", `/v1/groups/${group_id}/members`, {
  user_id: phone.userId,
});
await phone.call("POST", "/v1/groups/join", { invite_code });
const getChat = () => phone.call("GET", `/v1/chats/${group_id}`);
await waitUntil(async () => (await getChat()).can_post, "the phone joins");
await phone.publish("hello", { group_id });
await waitUntil(async () => (await getChat()).waiting_for === null, "the message is stored");
await relay.stop();
const content = IS_CONTROL ? { name: "phone", about: "tea" } : { name: "Mei" };
await phone.call("POST", "/v1/entries", { purpose: "profile", content });
await phone.loadApp(`#/groups/${group_id}`);
await phone.page.getByText("Stored elsewhere").waitFor();
await sleep(6000);
await reportFailures(
  "notices of an unsent message",
  await phone.page.getByText("Your message is").count(),
);
