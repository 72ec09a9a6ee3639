# An index that outlived its log forgot new references

- **Found by** a model tester who followed up a lead.
- **Symptom.** After every log was restored from the archive, a rerun paid 86 of 100 rows again.
- **Cause.** The index skipped each height that it covered, although the chain had decided those heights again.
- **Fix.** The coverage names its last block. The index stays closed until the log has that block, and is rebuilt if the log has another one there, or a later block time below it.
  An index of an earlier release has no such record, and is rebuilt if it is ahead of the log.
- **Cost.** A node whose log is behind its index answers no lookup until it has caught up.
- **Test.** `TestIndexThatIsAheadOfTheLogAnswersOnlyForTheSameBlocks`.
