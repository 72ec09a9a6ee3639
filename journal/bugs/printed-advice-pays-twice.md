# Two printed flags made a row pay twice

**Found by.** A model tester of the desk's commands. It was a known limit.

**How it showed.** With `--no-final-line-end`, a copy that ended in `INV-100` paid, and then the whole file with `INV-1002`. With `--literal-marker`, `#INV-7` paid after `INV-7`.

**Cause.** Both flags turned a check off wholly.

**Fix.** `no_final_line_end` waives the check only for `end_to_end_id` and `message_hash`, and is printed only there. The lookup of originals finds `INV-7`. No refusal prints the file's own row count or total as the value to pass, nor advises to ignore an unknown payee. See [the design](../rerun-and-truncation.md). The script that first showed it expected the flag to pay, so it was adapted: it passes the flag to both files, then adds the line end to the whole one, and expects the same balances.

**Cost.** An export that ends in a reference without a line end must get one.

**Test.** `TestExportWithoutAFinalLineEndIsPaidOnceDeclared`, `TestChangedReferenceOfAPaymentIsRefused`, `TestNoCutChangesAPaymentOrSplitsAGroupTradeOrCycle`, which cuts generated files at every byte.
