/**
 * Steps: on a browser device, the user types "ok" in one chat and a caption in another, and sends both 12 s later, the
 * caption with a file. One second after that the browser is killed. After the restart the user empties the first
 * chat's composer, types "ok" again as a new message and sends it. In the second chat the user presses Send if the app
 * shows a draft. With --control the browser is closed instead of killed.
 *
 * Expected: WEB6, DUR3. Each send that the composer confirms is stored once: the first chat has "ok" twice, and the
 * second has the caption once.
 * Got: both sent texts are drafts again. The second "ok" leaves the composer without an error and is never stored. The
 * caption is stored twice.
 * Cause: crates/shardfeed-cli/web/static/js/drafts.js. Draft.#completeSubmission records the end of a draft only in
 * localStorage, which Chromium writes to disk seconds later, so a kill restores the used draft id. Draft.setText keeps
 * that id when the text is emptied, and App::publish_entry_once then takes the new message for a retry. The files are
 * in IndexedDB, which did commit, so the restored caption has another body and is not taken for one.
 */

import {
  Browser,
  createRandomFile,
  IS_CONTROL,
  Node,
  reportFailures,
  sendDraft,
  sleep,
} from "../browser_driver.mjs";

const relay = await Node.createRelay("relay");
const phone = await Browser.create("phone", relay.appUrl);
const createGroup = async (name) => (await phone.call("POST", "/v1/groups", { name })).group_id;
const groupIds = { first: await createGroup("first"), second: await createGroup("second") };

/** Opens the chat and returns its text box. */
async function openChat(name) {
  await phone.page.evaluate((groupId) => location.assign(`#/groups/${groupId}`), groupIds[name]);
  await phone.page.getByRole("heading", { name, exact: true }).waitFor();
  return phone.page.locator(".composer textarea");
}

await (await openChat("first")).fill("ok");
await (await openChat("second")).fill("caption");
await sleep(12_000);
await sendDraft(phone.page, "caption", createRandomFile("list.bin", 5000));
await openChat("first");
await sendDraft(phone.page, "ok");
await sleep(1000);
await (IS_CONTROL ? phone.stop() : phone.kill());
await phone.start();

const firstTextBox = await openChat("first");
await sleep(2000);
console.log(
  `draft of the first chat after the restart: ${JSON.stringify(await firstTextBox.inputValue())}`,
);
await firstTextBox.fill("");
console.log(`error of the second "ok": ${JSON.stringify(await sendDraft(phone.page, "ok"))}`);
const secondTextBox = await openChat("second");
await sleep(2000);
const restoredText = await secondTextBox.inputValue();
console.log(`draft of the second chat after the restart: ${JSON.stringify(restoredText)}`);
if (restoredText) await sendDraft(phone.page, restoredText);

const firstTexts = await phone.listTexts(`group_id=${groupIds.first}`);
const secondTexts = await phone.listTexts(`group_id=${groupIds.second}`);
console.log(
  `first chat: ${JSON.stringify(firstTexts)}; second chat: ${JSON.stringify(secondTexts)}`,
);
await reportFailures(
  "lost or doubled messages",
  Math.abs(firstTexts.length - 2) + Math.abs(secondTexts.length - 1),
);
