# A restart renewed the forwarding limit

**Found by** an independent check of the core at fc745e9, by a model that wrote none of the code.

**Symptom.** A phone with a limit of 1 MiB per hour forwarded 5.4 MB in a minute with five restarts.

**Cause.** The token bucket started full at each start, failed commit and change of the limit.

**Fix.** The engine keeps the usage with its wall-clock time, and saves it every 32 KiB.

**Test.** `groups::paths::a_restart_does_not_renew_the_forwarding_limit`
