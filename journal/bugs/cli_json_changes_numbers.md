# Subcommands changed numbers in `content`

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** `--json` changed 23 of 201 numbers and sorted the members.

**Cause:** Responses passed through `serde_json::Value`.

**Fix:** Responses with entries stay raw JSON, and the text output keeps `content` as text.

**Test:** `subcommands_print_content_byte_for_byte`.
