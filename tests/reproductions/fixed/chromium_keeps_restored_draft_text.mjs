/**
 * Steps: a browser device in Chromium types a draft, and the app is opened again. The user deletes the text, and closes the
 * browser once that is on disk or after 5 s. With --control the app is not opened again.
 *
 * Expected: no file of the profile contains the text (STO5).
 * Got: the file of the draft's blob stayed until the next start of the browser.
 */

import * as driver from "../browser_driver.mjs";

const MARKER = "Kx9Wv3Jm5Tb1Yh";
const relay = await driver.Node.createRelay("relay");
const phone = await driver.Browser.create("phone", relay.appUrl);
const textBox = phone.page.locator(".composer textarea");
const listFiles = () => driver.listFilesWithText(phone.profileDirectory, MARKER);
await textBox.fill(`Zq7${MARKER}8Pd`);
await driver.waitUntil(() => listFiles().length > 0, "the browser writes the draft");
await driver.sleep(2000);
if (!driver.IS_CONTROL) await phone.loadApp();
await driver.waitUntil(() => textBox.inputValue(), "the draft is shown");
await textBox.fill("");
await driver.pollUntil(() => listFiles().length === 0, 5);
await phone.stop();
await driver.reportFailures("files with the deleted text", listFiles().length);
