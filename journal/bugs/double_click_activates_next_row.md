# A double click also activated the next row

**Status:** fixed.

**Found by:** an independent check of the clients at 5727263, by a model that wrote none of the code.

**Symptom:** A double click on "Show again" showed two hidden authors again. One on the button of an attachment removed two files.

**Cause:** The first click removed its row, and the next row moved under the pointer. Only dialogs and the buttons that admit a member ignored the second click.

**Fix:** Every action button ignores a repeated click. Two touches within 400 ms and 24 pixels count as one, whatever `detail` says. That case is tested with synthetic events, not on a phone.

**Test:** `double-clicks.spec.js`.
