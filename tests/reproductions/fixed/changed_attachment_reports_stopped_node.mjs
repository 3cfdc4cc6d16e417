/**
 * Steps: a member attaches a document to a post, saves the document once more in its editor, and presses Post twice.
 * With --control the document is not saved again.
 *
 * Expected: WEB2. The post is sent with the draft's saved copy, or the app says that the file has changed or is gone.
 * Got: each attempt shows "Shardfeed is not running on this device. Start it and try again.", below "Up to date". The app of a
 * native node does the same.
 * Cause: crates/shardfeed-ui/static/js/drafts.js, #upload, reads the picker's File, which a change on disk makes unreadable.
 * api.js, sendRequest, maps every rejection of fetch to `unreachable`.
 */

import { writeFileSync } from "node:fs";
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
const path = createRandomFile("minutes.txt", 1000);
await phone.page.locator(".composer input[type=file]").setInputFiles(path);
await sleep(3000);
if (!IS_CONTROL) writeFileSync(path, "corrected minutes");
const toasts = [await sendDraft(phone.page, "minutes")];
if (toasts[0]) toasts.push(await sendDraft(phone.page, "minutes"));
console.log(toasts);
await reportFailures(
  "messages that call a running node stopped",
  toasts.filter((toast) => toast.includes("not running")).length,
);
