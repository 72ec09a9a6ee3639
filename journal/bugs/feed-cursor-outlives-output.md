# The feed's cursor outlived its output

**Found by** a model tester of the API.

**Symptom.** After a power loss the output had 100 of 150 credits, and the cursor was behind the missing ones.

**Cause.** The cursor file was synced, and the entries were not.

**Fix.** If standard output is a regular file, it is synced before the cursor is saved.

**Cost.** One more sync for each page with entries.

**Test.** `TestCommandFailsIfItsOutputIsLost`.
