# A cancelled `receive_event` lost an event

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** With `asyncio.wait_for`, 53 to 66 of 400 events were lost without `EventsLost`.

**Cause:** UniFFI's generated code suspends between the poll that completes the Rust future and the return of its result. Rust cannot see a cancellation in that interval.

**Fix:** `scripts/build-bindings` patches the Python and Kotlin code to return a ready result without suspending, for all calls. A synchronous second call would have left existing programs broken. The patch fails the build if a new UniFFI changes those lines.

**Test:** `tests/reproductions/fixed/cancelled_receive_loses_event.py` and `TwoNodes.kt`.
