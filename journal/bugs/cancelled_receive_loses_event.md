# A cancelled `receive_event` lost an event

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** With `asyncio.wait_for`, 53 to 66 of 400 events were lost without `EventsLost`.

**Cause:** UniFFI's generated code suspends between the poll that completes the Rust future and the return of its result. Rust cannot see a cancellation in that interval.

**First fix, in 0.4.0:** a patch made the generated Python and Kotlin code return a ready result without suspending. That holds on
asyncio's one thread. Kotlin's `withTimeout` cancels from another thread and can discard a result after the call has returned:
25 of 1,000 posts still had no event, and five reads of a 64 MiB file ended without an error after 0 to 4 MiB.

**Fix:** no code below the caller can know whether a result arrived, so the caller says what it expects. `receive_event(cursor)` repeats
the last result until the cursor advances, and the patch is gone. A loss of events is a result too, not an error, since it needs
a cursor. The parameter is required: with a default, Python programs that cancel would have begun to lose data silently.

**Test:** `tests/reproductions/fixed/cancelled_receive_loses_event.py`, and `BindingsTest.kt` and `test_bindings.py` in `crates/shardfeed-ffi/tests`.
