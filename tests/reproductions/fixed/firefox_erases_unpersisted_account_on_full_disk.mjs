/**
 * Steps: a browser device in Firefox without persistent storage has a post on a disk of 250 MiB. Other data fills the disk.
 * While the relay is up, the user opens the app in three tabs at once, three more times, and again once there is room.
 * With --control, Firefox has the storage limit of a disk of 20 GiB. The script needs permission to create a mount namespace.
 *
 * Expected: DUR1 and STO7. The app lists the post.
 * Got: Firefox deletes all data of the origin, and the app starts as a new user.
 */

import { reportFailures } from "../browser_driver.mjs";
import { countPostsLostOnFullDisk } from "../firefox_full_disk.mjs";

await reportFailures("posts that are lost", await countPostsLostOnFullDisk({ isOffline: false }));
