# A slow link delivered nothing to a browser

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** At 8 kbit/s the device closed its link every 12 s.

**Cause:** Each write was one WebSocket message, which a browser delivers only whole, so the link looked silent.

**Fix:** Both sides send messages of at most 1 KiB. Cost: up to 8 bytes per message.

**Test:** "a link carries a large entry in small messages in both directions" in
`crates/shardfeed-cli/web/tests/browser-faults.spec.js`.
