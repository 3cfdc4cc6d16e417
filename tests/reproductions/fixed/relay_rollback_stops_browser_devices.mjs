/**
 * Steps: a browser device is installed from a relay of release 0.2.0 and posts. The operator upgrades the relay, and
 * the device switches to the new release. The operator then goes back as docs/relay.md describes, with
 * upgrade-backup-2 and the earlier executable. The user opens the app three times. With --control the operator only
 * restarts the relay. $SHARDFEED_BINARY_0_2_0 must be a build that includes the browser app.
 *
 * Expected: OPS11, WEB5, WEB8. The app opens with its account and its post.
 * Got: the browser installs the earlier release, which refuses the migrated store. Every start ends with "Shardfeed
 * could not start ... store has schema version 3; this release supports version 2", also offline. Unsent entries and an
 * unconfirmed recovery phrase cannot be reached until the relay is upgraded again.
 * Cause: crates/shardfeed-web/static/service-worker.js activates any other release, also an older one, and
 * Store::open_hosted in crates/shardfeed-store/src/hosted.rs migrates in place without a copy.
 */

import { cpSync, renameSync } from "node:fs";
import { resolve } from "node:path";
import {
  BINARY,
  Browser,
  IS_CONTROL,
  Node,
  pollUntil,
  reportFailures,
  sleep,
  waitUntil,
} from "../browser_driver.mjs";

const oldBinary = resolve(process.env.SHARDFEED_BINARY_0_2_0);
const relay = await Node.createRelay("relay", [], oldBinary);
if (!(await fetch(relay.appUrl)).ok)
  throw new Error(`SHARDFEED_BINARY_0_2_0=${oldBinary} lacks the browser app`);
const phone = await Browser.create("phone", relay.appUrl);
await phone.publish("before the upgrade");

/** The page reloads itself when a release activates, which can interrupt a navigation. */
async function reopenApp(count) {
  for (let index = 0; index < count; index++) {
    await phone.loadApp().catch(() => {});
    await sleep(8000);
  }
}

await relay.stop();
relay.binary = BINARY;
await relay.start();
await reopenApp(3);
await waitUntil(() => phone.isSynced(), "the device runs the new release");

await relay.stop();
if (!IS_CONTROL) {
  renameSync(relay.directory, `${relay.directory}.new`);
  cpSync(`${relay.directory}.new/upgrade-backup-2`, relay.directory, { recursive: true });
  relay.binary = oldBinary;
}
await relay.start();
await reopenApp(3);

const hasPost = await pollUntil(
  async () => (await phone.listTexts()).includes("before the upgrade"),
  30,
);
console.log(`notices: ${JSON.stringify(await phone.page.locator(".host-notice").allInnerTexts())}`);
await reportFailures("devices that do not open with their data", Number(!hasPost));
