# Link codes and the keyring key did not age in short runs

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** Neither expired on a device whose runs were shorter than 60 s.

**Cause.** Running time was counted in steps of 60 s that restarted with the process.

**Fix.** A step is a quarter of the time counted since the start, between 1 s and 60 s, so a run of more than 5 s counts at least four fifths of its
length. That costs about 15 more small writes per start while such a secret exists. Charging a whole step at each start would expire a code after 60
short commands.

**Test.** `link_code_expires_on_a_device_with_short_runs` in `crates/shardfeed-node/tests/node/identity/expiry.rs`.
