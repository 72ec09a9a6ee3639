# A row that was commented out with apostrophes was paid

**Found by.** A model tester of the desk's commands.

**How it showed.** `'''101,201,…` and `===101,201,…` settled.

**Cause.** An account cell lost any number of quotes and equals signs.

**Fix.** Only the exact text markers `'N` and `="N"` are removed.

**Cost.** None.

**Test.** `TestAccountTakesExactlyOneTextMarker`.
