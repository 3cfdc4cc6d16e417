# The office ignores a relay whose clock went back

**Status:** open.

**Symptom:** A community's two relays restart together, and one has lost a day on its clock. The office then keeps that relay's old report and lists it as silent, and
`relay retire --wait` does not end. With a correct clock the same steps end in `safe_to_unplug` within 60 s. Messages are not affected.

**Cause:** A report's sequence is the wall clock, or one above the previous report. Relays hold the previous report only in memory, whereas the office stores the one with the greatest sequence.
A relay that restarts alone gets its last report back from a neighbour.

**Fix:** None was tried. The relay could store its last sequence. Setting its clock ends the fault, unless the clock had been ahead.

**Tests:** No deterministic one. `tests/history/check_features.py --faketime-library` found it, with seed 130300.
