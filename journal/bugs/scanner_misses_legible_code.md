# The scanner missed a legible QR code

**Status:** fixed.

**Found by:** "two browsers pair by QR codes…" in `direct-links.lan.js`, which waited 90 s at its second scan.

**Symptom:** Some codes were never read from one picture: 9 of 600 random pairing codes in that test's picture, and 284 of 1,200 at a random angle and distance. A hand that moves hides this, but a photo has one picture.

**Cause:** `rqrr` extrapolates the grid from the corner pixels of the three finder patterns. It fails if one of them is off by a pixel, or if it takes data for a finder pattern. The scanner gave it the same pixels each time.

The other guess was that ICE or DTLS times out while the answering phone waits for the second scan. In Chromium all 16 pairings connected within 0.1 s, after waits of 0 to 200 s.

**Fix:** Each attempt uses another scale and quarter turn, out of 28 combinations. The camera makes one attempt per frame, as before, and a photo gets up to 12, so a photo without a code is refused later.

| Attempts that the 1,200 pictures needed | 1 | 2 | 3 | 4 | 5 | 6 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Pictures | 916 | 232 | 23 | 21 | 4 | 3 | 1 |

Of 1,800 pictures like the test's, 8 needed a second attempt and none a third. No real camera was used.

**Test:** `qr-codes.spec.js`. Both tests fail if every attempt equals the first.
