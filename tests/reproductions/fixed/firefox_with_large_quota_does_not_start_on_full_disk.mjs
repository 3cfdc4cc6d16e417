/** Runs firefox_does_not_start_on_full_disk.mjs with the quota of an ordinary disk, at which the service worker handles requests. */

process.env.WITH_LARGE_QUOTA = "1";
await import("./firefox_does_not_start_on_full_disk.mjs");
