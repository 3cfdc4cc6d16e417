/**
 * Steps: two users have the same profile name. A browser device follows both and has a direct chat with each. With
 * --control the names differ.
 *
 * Expected: WEB4. The app shows an id prefix beside names, so the two chats differ in the list and in the conversation.
 * Got: neither screen has the id. Only the colour of the avatar differs in the list, and nothing in the conversation.
 * Cause: crates/shardfeed-cli/web/static/js/views/chats.js, addTitle, uses the bare name, and renderMessage in
 * components/entry.js omits the sender in a direct chat.
 */

import { Browser, IS_CONTROL, Node, reportFailures, sleep, waitUntil } from "../browser_driver.mjs";

const relay = await Node.createRelay("relay");
const phone = await Browser.create("phone", relay.appUrl);
const [rowTexts, conversationTexts] = [new Set(), new Set()];
const removeTimes = (text) => text.replace(/\d+:\d\d\s?(am|pm)?/gi, "");
for (const index of [1, 2]) {
  const partner = await Node.create(`partner${index}`, ["--peer", relay.address]);
  const name = IS_CONTROL ? `treasurer ${index}` : "treasurer";
  await partner.call("POST", "/v1/entries", { purpose: "profile", content: { name } });
  await phone.call("PUT", `/v1/follows/${partner.userId}`, {});
  await waitUntil(
    async () => (await phone.call("GET", `/v1/profiles/${partner.userId}`)).name,
    "the name arrives",
  );
  const { group_id } = await phone.call("POST", "/v1/groups/direct", { user_id: partner.userId });
  await waitUntil(() => partner.call("POST", "/v1/groups/join", { group_id }), "the partner joins");
  await waitUntil(() => partner.publish("hello", { group_id }), "the partner writes");

  await phone.loadApp(`#/groups/${group_id}`);
  await phone.page.getByText("hello").waitFor();
  await sleep(3000);
  await phone.page.getByText("Up to date").waitFor();
  conversationTexts.add(
    removeTimes((await phone.page.locator("header, main").allInnerTexts()).join()),
  );
  await phone.loadApp("#/chats");
  rowTexts.add(removeTimes(await phone.page.locator(`a[href="#/groups/${group_id}"]`).innerText()));
}
console.log(rowTexts, conversationTexts);
await reportFailures(
  "screens on which the two chats have the same text",
  4 - rowTexts.size - conversationTexts.size,
);
