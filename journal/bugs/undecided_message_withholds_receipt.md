# An undecided message withholds the receipt of a kept one

**Status:** fixed.

**Found by** reading the handover's receipts, then reproduced on the simulated network.

**Symptom.** An excluded member hands over two late messages, and an admin keeps one. Every member shows it, but its author still labels both "Only on this device".
By the code, a revoked device does the same. The label understates the delivery, and no data is lost.

**Cause.** A handover has one receipt. `WithoutLateEntries` says neither which entries were declined or are undecided, nor which files were omitted, so the sender confirms none.

**Fix.** That receipt names the accepted head of each log of the sender's user, never beyond the offered one. The sender marks those prefixes and their files as stored.
Other receipts are ranges of arrival positions, which cannot leave out one log's undecided message, so the prefixes have a table of their own.

**Test.** `kept_message_is_stored_elsewhere_while_another_is_undecided`.
