/**
 * Steps: a browser device in Firefox without persistent storage has a post on a disk of 250 MiB. Other data fills the disk.
 * While the relay is down, the user opens the app in three tabs at once and three more times. Then there is room, and the relay is up.
 * With --control, Firefox has the storage limit of a disk of 20 GiB. The script needs permission to create a mount namespace.
 *
 * Expected: DUR1 and STO7. The app lists the post.
 * Got: Firefox deletes all data of the origin, and the app starts as a new user.
 * Cause: the service worker cannot start on the full disk. After three such navigations Firefox clears an origin that has
 * less than 400 MiB of quota left. No script of the app runs meanwhile.
 */

import { reportFailures } from "../browser_driver.mjs";
import { countPostsLostOnFullDisk } from "../firefox_full_disk.mjs";

await reportFailures("posts that are lost", await countPostsLostOnFullDisk({ isOffline: true }));
