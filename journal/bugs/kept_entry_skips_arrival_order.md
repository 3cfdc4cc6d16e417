# The arrival cursor skipped a kept post of a revoked device

**Found by** an independent check of devices and recovery at fc745e9, by a model that wrote none of the code.

**Symptom.** A follower listed the post after its user kept it, but `order=arrival` never yielded it.

**Cause.** The cursor counted the position at which an entry was stored. Any visible entry moved it past one that was still hidden.

**Fix.** See [arrival_cursor_skips_delayed_message](arrival_cursor_skips_delayed_message.md).

**Test.** `tests/reproductions/fixed/kept_entry_skips_arrival_order.py`.
