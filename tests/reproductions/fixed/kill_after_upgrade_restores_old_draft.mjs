/**
 * Steps: a browser device of release 0.3.0 has a draft. The relay is upgraded, and the app switches. The user replaces the
 * draft's text, and the browser is killed a second later. With --control it is closed. $SHARDFEED_BINARY_0_3_0 must include the app.
 *
 * Expected (WEB6): the composer has the new text, which IndexedDB has committed.
 * Got: it has the text from before the upgrade, and the new one is overwritten. A draft that was sent returns likewise.
 * Cause: a killed Chromium restores the removed keys of local storage. readLegacyState in
 * crates/shardfeed-ui/static/js/draft-states.js (b9850ed) gives them Date.now() as revision, which beats the saved record.
 */

import { resolve } from "node:path";
import * as driver from "../browser_driver.mjs";

const relay = await driver.Node.createRelay(
  "relay",
  [],
  resolve(process.env.SHARDFEED_BINARY_0_3_0),
);
const phone = await driver.Browser.create("phone", relay.appUrl);
const getTextBox = () => phone.page.locator(".composer textarea");
await getTextBox().fill("old draft");
await driver.sleep(6000);
await relay.stop();
relay.binary = driver.BINARY;
await relay.start();
for (
  let attempt = 0;
  (await phone.getStatus().catch(() => ({}))).version !== (await relay.getStatus()).version;
  attempt++
) {
  if (attempt === 10) throw new Error("the app does not switch");
  await phone.loadApp().catch(() => {});
  await driver.sleep(3000);
}
await getTextBox().fill("new draft");
await driver.sleep(1000);
await (driver.IS_CONTROL ? phone.stop() : phone.kill());
await phone.start();
await driver.sleep(2000);
const text = await getTextBox().inputValue();
console.log(`the composer has ${JSON.stringify(text)}`);
await driver.reportFailures("drafts that are lost", Number(text !== "new draft"));
