# Six browser tests failed under delays

**Status:** fixed.

**Found by:** runs of the browser tests at a load average of 150 to 350, most with one kind of injected delay.

| Delay | Test that failed | Cause | Fix |
|---|---|---|---|
| Up to 700 ms around a fifth of the app's requests | "a photo is resized…" | Without a relay the author asks its follower to keep each file after 500 ms, and the test had to count the follower's bytes sooner. | The author has a relay, and the test counts after the relay's confirmation. |
| The same | "a photo, a nickname and a remark…" | [A bug of the app](labels_stay_stale_after_missed_events.md) | |
| Up to 2.5 s before half of the test's API calls, and 1.5 s before a node stops | "a picture appears as soon as its holder is back" | The same copy: the follower had the picture before the author stopped. | The same relay, which stops too. |
| The same | "a group goes through invitation…" | A click on "Close" was lost. The button moved by 126 pixels when the dialog's QR code arrived, which is the likely cause. | The dialog reserves the code's space. |
| None, in Firefox: 1 of 4 runs | "photos form a grid…" | Leaving a screen cancels its downloads, and Firefox logs an error if the stream of `Response.blob()` fails. | That stream closes instead, and the download rejects afterwards. |
| None, in Firefox: 2 of 11 runs | "a recording has a player…" | `canPlayType` denied AAC. Why is not known. | AAC always gets a player, whose failure offers the download. The test now simulates the denial. |
| 400 ms after each action in the browser | None | | |

**Test:** the two tests of pictures and "a cancelled download…" in `media.spec.js`, and "a dialog's buttons do not move when its code arrives" in `qr-codes.spec.js`.
