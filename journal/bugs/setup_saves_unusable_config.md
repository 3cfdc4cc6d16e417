# `relay setup` saved settings that fail a start

**Found by:** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom:** A mistyped `log_filter`, `api`, `web_listen` or TLS path was saved, and `doctor` did not report it.

**Cause:** Only `run` parsed them.

**Fix:** Both commands check them with `Config::check_host_settings`.

**Test:** `tests/reproductions/fixed/setup_saves_unusable_config.py`.
