# New chats got a dead mirror without a prompt

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** After a relay was reinstalled, a recovered device gave new chats the former relay. The same was reported after
accepting the new key; there the prompt appeared in every attempt, also in 0.3.0.

**Cause:** The prompt omitted an unreachable mirror whose address the device never knew.

**Fix:** It appears whenever no default mirror answers.

**Test:** "a default mirror that this device has never reached leads to a prompt" in
`crates/shardfeed-cli/web/tests/screens.spec.js`.
