/**
 * Steps: a member has a chat open at its end, at phone size. Two messages arrive 0.5 s apart, and 0.5 s later a backlog
 * of 25. The member does not scroll. With --control the backlog arrives 4 s after the second message.
 *
 * Expected: WEB2. Only messages that were on the screen are marked read.
 */

import { Browser, IS_CONTROL, Node, reportFailures, sleep, waitUntil } from "../browser_driver.mjs";

const relay = await Node.createRelay("relay");
const author = await Node.create("author", ["--peer", relay.address]);
const phone = await Browser.create("phone", relay.appUrl);
const { group_id } = await author.call("POST", "/v1/groups", { name: "tea growers" });
const invitation = await author.call("POST", `/v1/groups/${group_id}/members`, {
  user_id: phone.userId,
});
await phone.call("POST", "/v1/groups/join", { invite_code: invitation.invite_code });
const getChat = () => phone.call("GET", `/v1/chats/${group_id}`);
await waitUntil(async () => (await getChat()).state === "member", "the phone joins");
await phone.page.setViewportSize({ width: 390, height: 750 });
await phone.loadApp(`#/groups/${group_id}`);
await phone.page.locator(".composer").waitFor();
await phone.page.evaluate(() => {
  globalThis.seenTexts = new Set();
  const recordVisibleTexts = () => {
    const screen = document.querySelector("main").getBoundingClientRect();
    for (const article of document.querySelectorAll("article")) {
      const { top, bottom } = article.getBoundingClientRect();
      if (bottom > screen.top && top < screen.bottom)
        globalThis.seenTexts.add(article.textContent.match(/backlog \d+\./)?.[0]);
    }
    requestAnimationFrame(recordVisibleTexts);
  };
  recordVisibleTexts();
});
await sleep(3000);

for (const text of ["first", "second"]) {
  await author.publish(text, { group_id });
  await phone.page.locator("article", { hasText: text }).waitFor();
  await sleep(200);
}
if (IS_CONTROL) await sleep(4000);
const texts = Array.from({ length: 25 }, (_, index) => `backlog ${index}.`);
await author.call("POST", "/v1/entries/batch", {
  entries: texts.map((text) => ({ group_id, content: { text } })),
});
await phone.page.locator("article", { hasText: texts.at(-1) }).waitFor();
await sleep(5000);
const seenTexts = await phone.page.evaluate(() => [...globalThis.seenTexts]);
const unseenCount = texts.filter((text) => !seenTexts.includes(text)).length;
const { unread_count } = await getChat();
console.log(
  `messages that were never on the screen: ${unseenCount}; unread_count: ${unread_count}`,
);
await reportFailures(
  "unseen messages that are marked read",
  Math.max(unseenCount - unread_count, 0),
);
