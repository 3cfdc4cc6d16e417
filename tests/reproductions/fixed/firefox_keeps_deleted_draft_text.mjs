/**
 * Steps: a browser device in Firefox types a post, sends it and deletes it. The browser is closed.
 *
 * Expected: no file of the profile contains the text (STO5).
 * Got: a free page of the IndexedDB database kept the copy of the draft.
 */

import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

const relay = await driver.Node.createRelay("relay");
const phone = await driver.createFirefoxDevice(relay.appUrl, join(driver.SCRATCH, "profile"), {
  "dom.storageManager.prompt.testing.allow": true,
});
const paths = await driver.listRemnantsOfDeletedPost(phone);
console.log(paths);
await driver.reportFailures("files with the deleted text", paths.length);
