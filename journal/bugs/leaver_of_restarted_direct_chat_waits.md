# A device that started and left a direct chat twice does not finish its handover

**Status:** open. No fix was built.

**Found by** an independent check of the fixes to groups and devices at d3eb3b1, by a model that wrote none of the code. It reports that 5727263 passes.

**Symptom.** An offline phone starts a direct chat with a mirror and leaves it. The user recovers on a third device. The phone starts the chat again while it reaches only the partner, connects to the
relay, and leaves once more after the recovered device has gone offline. When all connect and the partner accepts, the phone stays at `waiting_for: delivery`. No message was missing in these runs.

**Cause.** Not established. The phone gets an anonymous refusal and no `Ready`, probably because the chat was restarted on another device and shares no epoch with it.

**Test.** None. The finder's fuzzer showed it in 6 of 6 replays, shortened ones included, but a script with those steps did not.
