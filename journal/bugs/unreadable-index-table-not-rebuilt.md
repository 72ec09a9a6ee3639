# An index with an unreadable table was never rebuilt

- **Found by** a model tester of the storage tools.
- **Symptom.** With `EIO` on one table, the node reopened the index without end and reported itself healthy.
- **Cause.** Opening does not read that table, so it always succeeded.
- **Fix.** The failed read is repeated before the database is opened again. After 30 s of failures on a disk that passes every probe, the database is moved aside, and deleted once
  its replacement is complete. `zuvaro status` has an alarm while the index is closed.
- **Cost.** The index is unavailable for those 30 s, and needs twice its space during the rebuild.
- **Test.** `TestUnreadableTableIsKeptUntilItsReplacementIsComplete`.
