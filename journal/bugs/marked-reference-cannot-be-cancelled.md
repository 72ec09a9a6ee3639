# A reference with an apostrophe could not be cancelled

**Found by.** A model tester of the desk's commands.

**How it showed.** A cycle under `'10/01/2027` gave `not_found` for every spelling, and settled.

**Cause.** `--reference` is stored as typed, but the cancellation read its argument as a cell of a payment file.

**Fix.** It cancels the first spelling that is used, in the order of `transfer get`. The script that first showed it was adapted: its trade or cycle file now ends with an empty line, which the reader requires.

**Cost.** One lookup for an argument with several spellings.

**Test.** `TestDeskCommandsReportEveryEnd`.
