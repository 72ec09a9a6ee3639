# A group, trade, cycle or return settled again under a changed reference

**Found by.** A review of the fix for payment files.

**How it showed.** `group post` and `cycle submit` with `G-1-geprüft` for `G-1` settled the same legs again. So did a trade whose id a spreadsheet had turned from `3-15` into `2027-03-15`, and a return in a message file whose `RtrId` had gained a note.

**Cause.** Only the rows of a payment table were compared with their originals, on the guess that a trade's counterparty would notice.

**Fix.** Every post of a command looks up the originals of its reference and its trade id, and is refused if one has the same legs and has settled or still may. A row is compared with earlier posts too, and a message file's returns by their `RtrId`.

**Cost.** One bulk lookup, and one more for each used original. Not timed.

**Test.** `TestChangedReferenceOfAPostIsRefused`, `TestChangedReturnIDOfAMessageFileIsRefused`.
