/**
 * Steps: a browser device in Chromium types a post, sends it and deletes it. The browser is closed.
 *
 * Expected: no file of the profile contains the text (STO5).
 * Got: the LevelDB log of local storage kept the draft until Chromium compacted it.
 */

import * as driver from "../browser_driver.mjs";

const relay = await driver.Node.createRelay("relay");
const phone = await driver.Browser.create("phone", relay.appUrl);
const paths = await driver.listRemnantsOfDeletedPost(phone);
console.log(paths);
await driver.reportFailures("files with the deleted text", paths.length);
